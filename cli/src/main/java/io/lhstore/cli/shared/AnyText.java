package io.lhstore.cli.shared;

import java.util.Stack;
import org.jspecify.annotations.NullMarked;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.MissingParameterException;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

/** For an option whose value comes from the store, and so may look like another option. */
@NullMarked
final class AnyText implements IParameterConsumer {
    @Override
    public void consumeParameters(Stack<String> arguments, ArgSpec option, CommandSpec command) {
        if (arguments.isEmpty()) {
            throw new MissingParameterException(
                    command.commandLine(), option, "the last option lacks its " + option.paramLabel());
        }
        option.setValue(arguments.pop());
    }
}
