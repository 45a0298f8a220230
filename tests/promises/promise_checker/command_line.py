"""The commands of `python3 tests/promises`."""

import argparse
import json
import os
import pickle
import shutil
import signal
import socket
import time
from pathlib import Path

from .api_client import ClusterAccess
from .auditor import SCANS_PER_RECORD, Auditor
from .checker import check_directory
from .recorder import ROLE_SETTINGS, JobRecorder, RecorderOptions, Workload
from .records import RecordWriter
from .report import REPORT_FILE_NAME, Report

DEFAULT_BINARY = Path(__file__).resolve().parents[3] / "build/release/halograph"
# File timestamps come from a clock that ticks at least every 10 ms, and only ever lag.
LOCAL_CLOCK_TOLERANCE = 0.001


def record_jobs(arguments: argparse.Namespace) -> int:
    workload = Workload(arguments.label, arguments.dataset, arguments.workers, arguments.config)
    options = RecorderOptions(arguments.binary, arguments.poll_interval, arguments.progress_timeout)
    recorder = JobRecorder(ClusterAccess(arguments.cluster), arguments.output, workload, options)
    deadline = time.monotonic() + arguments.duration
    while (has_result := recorder.record_job(arguments.role)) and time.monotonic() < deadline:
        pass
    recorder.wait_for_replays()
    return 0 if has_result else 1


def audit_worker(arguments: argparse.Namespace) -> int:
    auditor = Auditor(arguments.directory, arguments.worker, arguments.machine, arguments.output)
    # An exception from a signal handler could interrupt a write, which damages the record file's checksum.
    received_signals = []
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda number, _: received_signals.append(number))
    while not arguments.once and not received_signals:
        auditor.record_scans(SCANS_PER_RECORD)
    auditor.record_scans(1)
    return 0


def note_fault(arguments: argparse.Namespace) -> int:
    RecordWriter(arguments.output, "fault").write_record(
        "fault",
        kind=arguments.kind,
        machines=arguments.machines,
        start_time=arguments.start_time,
        end_time=arguments.start_time + arguments.duration,
        damages_disk=arguments.damages_disk,
    )
    return 0


def print_report(report: Report) -> int:
    print(report.format_text())
    return 1 if report.violations else 0


def run_local_cluster(arguments: argparse.Namespace) -> int:
    # Imported here because it needs NumPy, which the commands for real machines do without.
    from .local import scenarios
    from .local.network import enter_namespaces

    has_namespaces = not arguments.no_namespaces
    if has_namespaces:
        enter_namespaces()
    output_directory = arguments.output.resolve()
    output_directory.mkdir(parents=True)
    settings = (output_directory, arguments.seed, arguments.duration, arguments.faults, has_namespaces)
    if arguments.command == "soak":
        scenarios.run_soak(*settings, arguments.config)
    else:
        scenarios.run_faults(
            *settings,
            arguments.workload,
            arguments.config,
            arguments.replay_all,
            arguments.layout,
            arguments.administrator,
        )
    report = check_directory(output_directory / "records", LOCAL_CLOCK_TOLERANCE, {})
    (output_directory / REPORT_FILE_NAME).write_bytes(pickle.dumps(report))
    exit_status = print_report(report)
    if exit_status == 0:
        for disks_directory in output_directory.glob("*/disks"):
            shutil.rmtree(disks_directory)
    return exit_status


def run_local_suite(arguments: argparse.Namespace) -> int:
    from .local.suite import run_suite

    settings = (arguments.scenarios, arguments.seed, arguments.duration, arguments.parallel)
    return print_report(run_suite(arguments.output.resolve(), *settings))


def add_record_arguments(command: argparse.ArgumentParser) -> None:
    binary = Path(os.environ.get("HALOGRAPH_BINARY", DEFAULT_BINARY))
    command.add_argument("--cluster", type=Path, required=True, help="the cluster's cluster.json")
    command.add_argument("--binary", type=Path, default=binary, help="the halograph program, for exports")
    command.add_argument("--dataset", required=True)
    command.add_argument("--workers", type=int, required=True)
    command.add_argument("--config", type=json.loads, default={}, help="JSON, as in POST /v1/jobs")
    command.add_argument("--label", default="job", help="runs with the same label are compared")
    command.add_argument("--role", choices=ROLE_SETTINGS, default="disturbed")
    command.add_argument("--duration", type=float, default=0, help="seconds for which the job is repeated")
    command.add_argument("--poll-interval", type=float, default=0.25, help="seconds, per client")
    command.add_argument("--progress-timeout", type=float, default=300, help="seconds without a saved step")


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 tests/promises", description="See docs/design/testing.md.")
    commands = parser.add_subparsers(dest="command", required=True)

    def add_command(name: str, handler: object, description: str) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=description, description=description)
        command.set_defaults(handler=handler)
        if name != "check":
            command.add_argument("--output", type=Path, required=True, help="the directory to write to")
        return command

    add_record_arguments(add_command("record", record_jobs, "Run a job and record every request and reply."))

    command = add_command("audit", audit_worker, "Record the files of a worker's directory until SIGTERM.")
    command.add_argument("--directory", type=Path, required=True, help="the worker's --directory")
    command.add_argument("--worker", default=socket.gethostname(), help="the worker's --name")
    command.add_argument("--machine", default=socket.gethostname(), help="the worker's --machine")
    command.add_argument("--once", action="store_true", help="scan once and exit")

    command = add_command("note-fault", note_fault, "Record a fault that another tool injects.")
    command.add_argument("--kind", required=True, help="any name")
    command.add_argument("--machines", nargs="+", default=[socket.gethostname()])
    command.add_argument("--start-time", type=float, default=time.time(), help="Unix seconds")
    command.add_argument("--duration", type=float, default=10, help="seconds until the nodes run again")
    command.add_argument("--damages-disk", action="store_true", help="it deletes or alters synced files")

    command = add_command(
        "check",
        lambda arguments: print_report(
            check_directory(arguments.directory, arguments.clock_tolerance, arguments.clock_offsets)
        ),
        "Check the records below a directory. Exits with 1 after a violation.",
    )
    command.add_argument("directory", type=Path)
    command.add_argument("--clock-tolerance", type=float, default=0.05, help="seconds between machines")
    command.add_argument(
        "--clock-offsets", type=json.loads, default={}, help="JSON: by machine, seconds ahead of the recorder"
    )

    command = add_command("suite", run_local_suite, "Run every scenario of the check of a release.")
    command.add_argument("--seed", type=int, default=0, help="of the first scenario; each later one adds 1")
    command.add_argument("--duration", type=float, default=480, help="seconds of faults per scenario")
    command.add_argument("--scenarios", nargs="+", default=[], help="names of scenarios; by default, all")
    command.add_argument(
        "--parallel", type=int, default=len(os.sched_getaffinity(0)), help="scenarios at a time"
    )

    for name, duration, description in (
        ("run", 0, "Run two jobs at a time on a local cluster under random faults, and check the records."),
        ("soak", 3600, "Run one long job under random faults, and also check that resource use stays flat."),
    ):
        command = add_command(name, run_local_cluster, description)
        command.add_argument("--seed", type=int, default=0)
        command.add_argument("--duration", type=float, default=duration, help="seconds; 0: each fault once")
        command.add_argument("--faults", nargs="+", default=[], help="names of faults; by default, all")
        command.add_argument("--no-namespaces", action="store_true", help="no network cuts or full disks")
        command.add_argument("--config", type=json.loads, default={}, help="JSON: overrides job settings")
        if name == "run":
            workloads = (
                "small",
                "slow-workers",
                "main",
                "background",
                "captured",
                "denoised",
                "hubs",
                "pairs",
                "forecast",
                "embeddings",
                "batches",
                "long",
                "heavy",
                "wide",
            )
            command.add_argument("--workload", choices=workloads, default="small")
            command.add_argument(
                "--layout",
                choices=("machines", "racks"),
                default="machines",
                help="5 machines, or 8 in 4 racks",
            )
            command.add_argument(
                "--administrator",
                action="store_true",
                help="also change users, and list users, jobs and workers",
            )
            command.add_argument(
                "--replay-all",
                action="store_true",
                help="also replay disturbed jobs with a comparable digest",
            )
    return parser


def run_command() -> int:
    arguments = build_parser().parse_args()
    return int(arguments.handler(arguments))
