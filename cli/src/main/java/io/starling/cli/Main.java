package io.starling.cli;

import io.starling.bench.BenchCommand;
import io.starling.bench.MergeCommand;
import io.starling.cli.demo.DemoCommand;
import io.starling.cli.remote.BackupCommand;
import io.starling.cli.remote.Decimals;
import io.starling.cli.remote.DrainCommand;
import io.starling.cli.remote.FencesCommand;
import io.starling.cli.remote.ForgetCommand;
import io.starling.cli.remote.ForwardCommand;
import io.starling.cli.remote.GetCommand;
import io.starling.cli.remote.IngestCommand;
import io.starling.cli.remote.InitCommand;
import io.starling.cli.remote.MapsCommand;
import io.starling.cli.remote.QueryCommand;
import io.starling.cli.remote.RecoverCommand;
import io.starling.cli.remote.ReplayCommand;
import io.starling.cli.remote.RestoreCommand;
import io.starling.cli.remote.SourcesCommand;
import io.starling.cli.remote.SpacesCommand;
import io.starling.cli.remote.StatusCommand;
import io.starling.cli.remote.UpgradeCommand;
import io.starling.cli.remote.VerifyCommand;
import io.starling.cli.remote.WatchCommand;
import io.starling.cli.remote.WatchesCommand;
import io.starling.model.BadInput;
import io.starling.model.Printable;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.security.Security;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of every command. */
@Command(
        name = "starling",
        description = "A distributed index of moving objects with standing queries.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.Version.class,
        scope = ScopeType.INHERIT)
public final class Main {
    /** What the JVM puts in place of bytes that it cannot decode. The argument would name another id, tag or file. */
    private static final char UNREADABLE = '\uFFFD';

    private Main() {}

    public static void main(String[] args) {
        // As in jvm/names.security, whose place a user's own security file takes.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        Logs.toConsole();
        for (String argument : args) {
            if (argument.indexOf(UNREADABLE) >= 0) {
                System.err.println("starling: the argument " + BadInput.quote(argument) + " is no text in the locale's "
                        + System.getProperty("native.encoding") + ". Give it in UTF-8, with LC_ALL=C.UTF-8.");
                System.exit(CommandLine.ExitCode.USAGE);
            }
        }
        if (args.length > 0 && List.of("ingest", "forward").contains(args[0])) {
            prepareJob(args[0]);
        }
        System.setOut(new PrintableStream(System.out));
        System.setErr(new PrintableStream(System.err));
        // Reading every command's options would be a large part of a node's start.
        boolean node = args.length > 0 && args[0].equals("node");
        System.exit(parser(node ? List.of(NodeCommand.class) : commands()).execute(args));
    }

    /** For a command that runs unattended, and is started again if it ends. */
    static void prepareJob(String command) {
        Logs.neverBlock();
        ThreadShortage.endsProcess(command);
    }

    static CommandLine parser(List<Class<?>> commands) {
        CommandLine line = new CommandLine(new Main());
        commands.forEach(line::addSubcommand);
        line.setExpandAtFiles(false); // An id or a tag may start with @, which picocli would take for a file's name.
        line.registerConverter(double.class, Decimals::parse).registerConverter(Double.class, Decimals::parse);
        return line.setCaseInsensitiveEnumValuesAllowed(true).setExecutionExceptionHandler(Main::explain);
    }

    /** In the order of the help text. */
    static List<Class<?>> commands() {
        return List.of(
                // One to a line.
                DemoCommand.class,
                UpCommand.class,
                DownCommand.class,
                NodeCommand.class,
                InitCommand.class,
                CertsCommand.class,
                BenchCommand.class,
                MergeCommand.class,
                VerifyCommand.class,
                StatusCommand.class,
                QueryCommand.class,
                WatchCommand.class,
                GetCommand.class,
                ReplayCommand.class,
                IngestCommand.class,
                FencesCommand.class,
                ForwardCommand.class,
                DrainCommand.class,
                UpgradeCommand.class,
                RecoverCommand.class,
                SpacesCommand.class,
                MapsCommand.class,
                SourcesCommand.class,
                WatchesCommand.class,
                BackupCommand.class,
                RestoreCommand.class,
                ForgetCommand.class,
                CommandLine.HelpCommand.class);
    }

    /** A failure's message is for the user. The stack is for a developer, who sets STARLING_DEBUG. */
    private static int explain(Exception failure, CommandLine command, ParseResult parsed) {
        Exception cause = failure instanceof CompletionException && failure.getCause() instanceof Exception inner
                ? inner
                : failure;
        command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + Printable.lines(describe(cause)));
        if (System.getenv("STARLING_DEBUG") != null) {
            failure.printStackTrace(command.getErr());
        }
        return 1;
    }

    /** The JDK gives the commonest failures of a file nothing but its path as their message. */
    private static String describe(Exception failure) {
        String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        if (failure instanceof NoSuchFileException) {
            return message + " does not exist.";
        }
        if (failure instanceof AccessDeniedException) {
            return message + ": permission denied.";
        }
        return failure instanceof FileAlreadyExistsException
                ? message + " exists already, and is in the way."
                : message;
    }

    static String release() {
        return String.valueOf(Main.class.getPackage().getImplementationVersion());
    }

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"starling " + release()};
        }
    }
}
