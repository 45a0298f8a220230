"""The faults by name, each with its duration and with the losses that it excuses."""

import os
import signal
from collections.abc import Callable
from dataclasses import dataclass

from .cluster import FAILURE_TIMEOUT
from .faults import (
    HTTP_PORT,
    Injection,
    Targets,
    block_leader_ports,
    cut_worker_from_peers,
    cut_worker_link,
    damage_dataset_copy,
    damage_pieces,
    drain_machine,
    draw_busy_worker,
    empty_store_with_empty_workers,
    fill_archive,
    fill_worker_disks,
    flap_worker,
    flip_bit,
    freeze_disk,
    hang_training_thread,
    isolate_machines,
    kill_coordinators_in_turn,
    limit_bandwidth,
    lose_cache,
    pause_nodes,
    preempt_jobs,
    replace_directories,
    roll_back_quorum,
    slow_worker,
    stop_nodes,
    stop_spare,
)
from .operations import (
    drain_and_empty_machine,
    export_running_job,
    resize_job,
    restart_workers_in_turn,
    shut_down_cluster,
    shut_down_on_congested_link,
    suspend_job,
)
from .rack_faults import cut_power, cut_power_and_keep_rack_off, draw_rack, lose_rack

SHORT = (0.0, FAILURE_TIMEOUT / 2)
LONG = (FAILURE_TIMEOUT * 1.7, FAILURE_TIMEOUT * 2.7)
BEYOND_GRACE_PERIOD = (FAILURE_TIMEOUT * 3.5, FAILURE_TIMEOUT * 5.0)
ANY = (0.0, FAILURE_TIMEOUT * 2.0)


@dataclass(frozen=True)
class Fault:
    inject: Callable[[Targets], Injection]
    # The range of its duration, in seconds.
    durations: tuple[float, float] = ANY
    damages_disk: bool = False
    freezes_disk: bool = False
    needs_namespaces: bool = False
    # Whether it may start while another fault lasts. Such a fault needs no reply from the cluster.
    can_overlap: bool = False
    # Whether it may take both replicas of a cache away, which ends the comparison of digests.
    may_lose_cache: bool = False
    # Whether it also lasts until every job has saved new steps, as they would if the machine were dead.
    lasts_until_recovery: bool = False
    # Whether jobs save a checkpoint first, so that it must cost no step.
    is_graceful: bool = False


FAULTS = {
    "kill_worker": Fault(lambda t: stop_nodes(t, [t.draw_worker()]), can_overlap=True),
    "terminate_worker": Fault(
        lambda t: stop_nodes(t, [t.draw_worker()], signal.SIGTERM), SHORT, is_graceful=True
    ),
    "kill_leader": Fault(lambda t: stop_nodes(t, [t.cluster.find_leader()]), can_overlap=True),
    "kill_coordinators": Fault(lambda t: stop_nodes(t, t.cluster.coordinators), can_overlap=True),
    "kill_coordinators_in_turn": Fault(kill_coordinators_in_turn, SHORT, can_overlap=True),
    "kill_machine": Fault(lambda t: stop_nodes(t, t.draw_machine()), can_overlap=True),
    "kill_everything": Fault(lambda t: stop_nodes(t, t.cluster.nodes), SHORT, can_overlap=True),
    "leave_one_machine": Fault(
        lambda t: stop_nodes(t, [node for node in t.cluster.workers if node.machine != t.machines[3]]),
        BEYOND_GRACE_PERIOD,
        may_lose_cache=True,
    ),
    "kill_more_workers_than_spares": Fault(
        lambda t: stop_nodes(t, t.get_nodes(t.machines[3])), BEYOND_GRACE_PERIOD
    ),
    "pause_worker_briefly": Fault(lambda t: pause_nodes([t.draw_worker()]), SHORT, can_overlap=True),
    "pause_worker": Fault(lambda t: pause_nodes([t.draw_worker()]), LONG, can_overlap=True),
    "pause_leader_briefly": Fault(lambda t: pause_nodes([t.cluster.find_leader()]), SHORT, can_overlap=True),
    "pause_leader": Fault(
        lambda t: pause_nodes([t.cluster.find_leader()], t.random.random() < 0.5), LONG, can_overlap=True
    ),
    "pause_machine": Fault(lambda t: pause_nodes(t.draw_machine()), can_overlap=True),
    "slow_worker": Fault(lambda t: slow_worker(t.draw_worker()), LONG),
    "slow_worker_without_spare": Fault(lambda t: stop_spare(t, slow_worker), LONG),
    "drain_machine": Fault(lambda t: drain_machine(t, t.random.choice(t.machines)), is_graceful=True),
    "drain_without_spare": Fault(lambda t: stop_spare(t, lambda node: drain_machine(t, node.machine))),
    "empty_worker_directory": Fault(
        lambda t: replace_directories(t, t.draw_stoppable_workers(), False), damages_disk=True
    ),
    "old_worker_directory": Fault(
        lambda t: replace_directories(t, t.draw_stoppable_workers(), True), SHORT, damages_disk=True
    ),
    "empty_coordinator_directory": Fault(lambda t: replace_directories(t, [t.unreliable_coordinator], False)),
    "old_coordinator_directory": Fault(
        lambda t: replace_directories(t, [t.unreliable_coordinator], True), SHORT
    ),
    "roll_back_quorum": Fault(roll_back_quorum),
    "roll_back_all_coordinators": Fault(
        lambda t: replace_directories(t, t.cluster.coordinators, True), SHORT
    ),
    "truncate_pieces": Fault(lambda t: damage_pieces(t, os.ftruncate), SHORT, damages_disk=True),
    "flip_bits": Fault(lambda t: damage_pieces(t, flip_bit), SHORT, damages_disk=True),
    "lose_cache": Fault(lose_cache, SHORT, damages_disk=True, may_lose_cache=True),
    "fill_disk": Fault(lambda t: fill_worker_disks(t, 1), needs_namespaces=True),
    "isolate_machine": Fault(
        lambda t: isolate_machines(t, [t.random.choice(t.machines)]), needs_namespaces=True, can_overlap=True
    ),
    "isolate_leader": Fault(
        lambda t: isolate_machines(t, [t.cluster.find_leader().machine]), LONG, needs_namespaces=True
    ),
    "isolate_minority_with_leader": Fault(
        lambda t: isolate_machines(t, [t.cluster.find_leader().machine, t.random.choice(t.machines[3:])]),
        LONG,
        needs_namespaces=True,
        may_lose_cache=True,
    ),
    "cut_one_way": Fault(
        lambda t: isolate_machines(t, [t.random.choice(t.machines)], t.random.choice(["in", "out"])),
        needs_namespaces=True,
        can_overlap=True,
    ),
    "block_leader_ports": Fault(block_leader_ports, LONG, needs_namespaces=True),
    "cut_worker_link": Fault(cut_worker_link, LONG, needs_namespaces=True),
    "limit_bandwidth": Fault(lambda t: limit_bandwidth(t, t.draw_worker()), LONG, needs_namespaces=True),
    "limit_bandwidth_without_spare": Fault(
        lambda t: stop_spare(t, lambda node: limit_bandwidth(t, node)),
        BEYOND_GRACE_PERIOD,
        needs_namespaces=True,
    ),
    "fill_archive": Fault(fill_archive, needs_namespaces=True),
    "empty_all_coordinators": Fault(lambda t: replace_directories(t, t.cluster.coordinators, False), SHORT),
    "block_leader_http_port": Fault(lambda t: block_leader_ports(t, HTTP_PORT), LONG, needs_namespaces=True),
    "empty_store_with_empty_workers": Fault(empty_store_with_empty_workers, LONG, damages_disk=True),
    "fill_two_disks": Fault(lambda t: fill_worker_disks(t, 2), LONG, needs_namespaces=True),
    "keep_disk_full": Fault(
        lambda t: fill_worker_disks(t, 1), SHORT, needs_namespaces=True, lasts_until_recovery=True
    ),
    "freeze_disk": Fault(
        freeze_disk, SHORT, freezes_disk=True, needs_namespaces=True, lasts_until_recovery=True
    ),
    "flap_worker": Fault(flap_worker, LONG, lasts_until_recovery=True),
    "damage_dataset_copy": Fault(
        damage_dataset_copy, SHORT, needs_namespaces=True, lasts_until_recovery=True
    ),
    "cut_worker_from_peers": Fault(
        cut_worker_from_peers, SHORT, needs_namespaces=True, lasts_until_recovery=True
    ),
    # The privilege to create namespaces also permits ptrace.
    "hang_training_thread": Fault(
        hang_training_thread, SHORT, needs_namespaces=True, lasts_until_recovery=True
    ),
    "preempt_jobs": Fault(lambda t: preempt_jobs(t, []), SHORT, is_graceful=True),
    "preempt_and_kill_leader": Fault(lambda t: preempt_jobs(t, [t.cluster.find_leader()]), SHORT),
    "preempt_and_kill_worker": Fault(lambda t: preempt_jobs(t, [t.draw_worker()]), SHORT),
}
# A run has these only if it names them, so that they change the faults of no seed.
OPTIONAL_FAULTS = {
    "cut_power": Fault(cut_power, SHORT, needs_namespaces=True),
    "cut_power_and_keep_rack_off": Fault(
        cut_power_and_keep_rack_off,
        SHORT,
        damages_disk=True,
        needs_namespaces=True,
        lasts_until_recovery=True,
    ),
    "lose_rack": Fault(lose_rack, SHORT, damages_disk=True, lasts_until_recovery=True),
    "isolate_rack": Fault(
        lambda t: isolate_machines(t, draw_rack(t)),
        SHORT,
        needs_namespaces=True,
        lasts_until_recovery=True,
    ),
    "silence_busy_worker": Fault(
        lambda t: pause_nodes([draw_busy_worker(t, t.cluster.workers)]), SHORT, lasts_until_recovery=True
    ),
    "shut_down_cluster": Fault(shut_down_cluster, SHORT, is_graceful=True),
    "shut_down_on_congested_link": Fault(
        shut_down_on_congested_link, SHORT, needs_namespaces=True, is_graceful=True
    ),
    "restart_workers_in_turn": Fault(restart_workers_in_turn, SHORT, is_graceful=True),
    "drain_and_empty_machine": Fault(drain_and_empty_machine, SHORT, is_graceful=True),
    "resize_job": Fault(lambda t: resize_job(t, []), is_graceful=True),
    "resize_job_and_kill_machine": Fault(lambda t: resize_job(t, t.draw_machine()), SHORT),
    "export_running_job": Fault(lambda t: export_running_job(t, []), SHORT, is_graceful=True),
    "export_running_job_and_kill_machine": Fault(lambda t: export_running_job(t, t.draw_machine()), SHORT),
    "cancel_and_resume_job": Fault(lambda t: suspend_job(t, "cancel", {}), SHORT, is_graceful=True),
    "reach_time_limit": Fault(lambda t: suspend_job(t, "update", {"time_limit": 1}), SHORT, is_graceful=True),
}
ALL_FAULTS = FAULTS | OPTIONAL_FAULTS
# They leave no coordinator with a current directory.
STORE_LOSS_FAULTS = ("roll_back_all_coordinators", "empty_all_coordinators", "empty_store_with_empty_workers")
REPEATED_JOB_FAULTS = [name for name in FAULTS if name not in STORE_LOSS_FAULTS]
