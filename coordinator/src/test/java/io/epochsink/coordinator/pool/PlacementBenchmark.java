package io.epochsink.coordinator.pool;

import java.util.stream.IntStream;

/** Prints the time of a pass over 1,000 processes and 1,000 jobs, including the processes' offers. */
final class PlacementBenchmark {
    private PlacementBenchmark() {}

    public static void main(String[] arguments) {
        for (int repetition = 0; repetition < 10; repetition++) {
            TestPool pool = new TestPool();
            IntStream.range(0, 1_000).forEach(index -> pool.addProcesses(1, "z" + index % 3, job -> true));
            IntStream.range(0, 1_000).forEach(index -> pool.addJob("job" + index, 24, 0.074));
            double initialMillis = measurePassMillis(pool);
            double steadyMillis = measurePassMillis(pool);
            pool.processes.removeIf(process -> process.zone.equals("z0"));
            System.out.printf(
                    "all jobs %.1f ms, no change %.1f ms, lost zone %.1f ms%n",
                    initialMillis, steadyMillis, measurePassMillis(pool));
        }
    }

    private static double measurePassMillis(TestPool pool) {
        long startNanos = System.nanoTime();
        pool.runSeconds(1);
        return (System.nanoTime() - startNanos) / 1e6;
    }
}
