package io.epochsink.harness;

import io.epochsink.harness.part.DescribeCommand;
import io.epochsink.harness.part.ListFilesCommand;
import io.epochsink.harness.part.PlanCommand;
import io.epochsink.harness.part.ProduceCommand;
import io.epochsink.harness.part.ReadCommand;
import io.epochsink.harness.part.RecordCommand;
import io.epochsink.harness.part.ReportCommand;
import io.epochsink.harness.part.SampleCommand;
import io.epochsink.harness.part.ScanCommand;
import io.epochsink.harness.part.SubmitCommand;
import picocli.CommandLine.Command;

/** Groups the commands from which a run across machines is made. */
@Command(
        description = "The parts of 'bench' as separate commands, for runs across machines. See docs/benchmarks.md.",
        subcommands = {
            DescribeCommand.class,
            PlanCommand.class,
            ProduceCommand.class,
            SubmitCommand.class,
            RecordCommand.class,
            ReadCommand.class,
            SampleCommand.class,
            ListFilesCommand.class,
            ScanCommand.class,
            ReportCommand.class
        })
public final class BenchPartCommand {}
