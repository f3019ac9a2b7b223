# Renewing a certificate brings a revoked token back

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A token was replaced in a node's `tokens` file. After `certs` had renewed that node, the old token wrote again
and the new one got 401.

**Cause.** `certs` always wrote that file from the three `.token` files.

**Fix.** It keeps a file that exists, and says so if it differs. It also refuses names with an underscore or a dot at the end,
which the same test found unusable in a certificate.

**Cost.** To give all nodes a new `.token` file's token, delete their `tokens` files first.

**Test.** `CertsCommandTest`.
