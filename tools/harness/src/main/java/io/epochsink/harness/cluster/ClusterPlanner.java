package io.epochsink.harness.cluster;

import io.epochsink.harness.cluster.ClusterFile.ProcessEntry;
import io.epochsink.ports.PortAllocator;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Chooses the addresses, directories and command lines of a local cluster. */
public final class ClusterPlanner {
    public static final String SIMULATOR_ID = "table-sim";

    private final ClusterOptions options;
    private final PortAllocator ports;

    public ClusterPlanner(ClusterOptions options, PortAllocator ports) {
        this.options = options;
        this.ports = ports;
    }

    public static String getRaftPortName(String coordinatorId) {
        return coordinatorId + "-raft";
    }

    public static String getHttpPortName(String coordinatorId) {
        return coordinatorId + "-http";
    }

    /** Returns the name of the port at which the other processes of a proxied cluster reach {@code portName}. */
    public static String getProxyName(String portName) {
        return portName + "-proxy";
    }

    public static Path getHistoryFile(Path clusterDirectory, String writerProcessId) {
        return getHistoryDirectory(clusterDirectory).resolve(writerProcessId + ".jsonl");
    }

    static Path getHistoryDirectory(Path clusterDirectory) {
        return clusterDirectory.resolve("history");
    }

    ClusterFile planCluster() {
        List<ProcessEntry> processes = new ArrayList<>();
        if (options.usesSimulator()) {
            processes.add(planSimulator());
        }
        getCoordinatorIds().forEach(id -> processes.add(planCoordinator(id)));
        List<List<String>> jobArguments = WriterPlacement.computeJobArguments(
                options.hostedWriters(), options.writerProcessCount(), options.placement());
        for (int index = 0; index < jobArguments.size(); index++) {
            processes.add(planWriter("w" + index, jobArguments.get(index)));
        }
        return new ClusterFile(
                ClusterFile.FORMAT_VERSION,
                getCoordinatorIds().stream().map(ports::getAddress).toList(),
                getCatalog(options.usesSimulator() ? ports.getAddress(SIMULATOR_ID) : ""),
                processes,
                options.hostedWriters(),
                ports.getPorts());
    }

    /** Returns the catalog properties of the cluster's own processes. */
    Map<String, String> getProcessCatalog() {
        return getCatalog(options.usesSimulator() ? getAdvertisedAddress(SIMULATOR_ID) : "");
    }

    Path getCatalogFile() {
        return options.directory().resolve("catalog.properties");
    }

    /** Plans a process of the writer command. {@code jobArguments} are its "--job NAME=COUNT" pairs. */
    public ProcessEntry planWriter(String id, List<String> jobArguments) {
        List<String> arguments = new ArrayList<>(List.of(
                "--id",
                id,
                "--coordinators",
                formatCoordinatorAddresses(),
                "--catalog-properties",
                getCatalogFile().toString()));
        arguments.addAll(jobArguments);
        if (options.recordsHistory()) {
            arguments.add("--history-file");
            arguments.add(getHistoryFile(options.directory(), id).toString());
        }
        return planProcess(Role.WRITER, id, arguments);
    }

    /** The compactor ignores the property {@code process-id}, which only makes its command line unique. */
    public ProcessEntry planCompactor(String id) {
        return planProcess(
                Role.COMPACTOR,
                id,
                List.of(
                        "--coordinators",
                        formatCoordinatorAddresses(),
                        "--catalog-properties",
                        getCatalogFile().toString(),
                        "--catalog",
                        "process-id=" + id));
    }

    /** Returns the address at which the other nodes reach the Raft port of a coordinator. */
    public String getRaftAddress(String coordinatorId) {
        return getAdvertisedAddress(getRaftPortName(coordinatorId));
    }

    private String formatCoordinatorAddresses() {
        return getCoordinatorIds().stream().map(this::getAdvertisedAddress).collect(Collectors.joining(","));
    }

    private ProcessEntry planSimulator() {
        return planProcess(Role.TABLE_SIM, SIMULATOR_ID, List.of("--listen", ports.getAddress(SIMULATOR_ID)));
    }

    private ProcessEntry planCoordinator(String id) {
        String peers = getCoordinatorIds().stream()
                .map(peer -> peer + "=" + getRaftAddress(peer))
                .collect(Collectors.joining(","));
        List<String> arguments = new ArrayList<>(List.of("--id", id, "--listen", ports.getAddress(id)));
        arguments.addAll(List.of("--raft-listen", ports.getAddress(getRaftPortName(id)), "--peers", peers));
        arguments.addAll(
                List.of("--bootstrap", "--catalog-properties", getCatalogFile().toString()));
        if (options.proxied()) {
            arguments.addAll(List.of("--advertise", getAdvertisedAddress(id)));
        }
        if (options.servesStatusPage()) {
            arguments.addAll(List.of("--http-listen", ports.getAddress(getHttpPortName(id))));
        }
        return planProcess(Role.COORDINATOR, id, arguments);
    }

    private ProcessEntry planProcess(Role role, String id, List<String> arguments) {
        String dataDirectory = options.directory().resolve("data").resolve(id).toString();
        List<String> command = Processes.createLauncherCommand(role.getLabel());
        if (role != Role.COMPACTOR) {
            command.addAll(List.of("--data-directory", dataDirectory));
        }
        command.addAll(arguments);
        command.addAll(options.extraArguments().getOrDefault(role, List.of()));
        String logFile =
                options.directory().resolve("logs").resolve(id + ".log").toString();
        return new ProcessEntry(role.getLabel(), id, 0, dataDirectory, logFile, command);
    }

    private Map<String, String> getCatalog(String simulatorAddress) {
        Map<String, String> catalog = new TreeMap<>();
        if (options.usesSimulator()) {
            catalog.put("type", "rest");
            catalog.put("uri", "http://" + simulatorAddress);
            catalog.put("s3.endpoint", "http://" + simulatorAddress);
            catalog.put("s3.access-key-id", "simulator");
            catalog.put("s3.secret-access-key", "simulator");
            catalog.put("s3.region", "us-east-1");
        }
        catalog.putAll(options.catalog());
        return catalog;
    }

    private String getAdvertisedAddress(String portName) {
        return ports.getAddress(options.proxied() ? getProxyName(portName) : portName);
    }

    private List<String> getCoordinatorIds() {
        return IntStream.range(0, options.coordinatorCount())
                .mapToObj(index -> "c" + index)
                .toList();
    }
}
