package io.orderbus.rig.load;

import io.orderbus.rig.bus.BusConnector;
import io.orderbus.rig.plan.LoadPlan;
import io.orderbus.rig.plan.WorkerPlan;
import io.orderbus.rig.workload.WorkloadParser;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The entry point of a worker process; see {@link LoadSession#getWorkerArguments}. */
@Command(name = "worker")
public final class WorkerMain implements Callable<Integer> {
  @Parameters(index = "0")
  private Path historyDirectory;

  @Parameters(index = "1")
  private double rateFactor;

  @Parameters(index = "2")
  private int workerIndex;

  @Parameters(index = "3")
  private String systemName;

  @Parameters(index = "4")
  private String bootstrap;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new WorkerMain()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Path workloadFile = historyDirectory.resolve(LoadSession.WORKLOAD_FILE_NAME);
    LoadPlan plan = LoadPlan.create(WorkloadParser.parseFile(workloadFile), rateFactor);
    WorkerPlan worker = plan.workers().get(workerIndex);
    new Worker(
            plan,
            worker,
            historyDirectory,
            () -> BusConnector.findConnector(systemName).connect(bootstrap, worker.zone()))
        .run();
    return 0;
  }
}
