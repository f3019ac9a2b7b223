# What limits many large machines

## The question

At three times the full load, 15 machines of 8 cores were often stale while they used only 48 of their 120 cores ([560](560-roles-on-separate-machines.md)).
One machine cannot carry that load, so only separate ones can tell in which stage the time goes, and what the highest load is that stays fresh.
The smallest cluster for that is those 15, and four machines for the bench.
