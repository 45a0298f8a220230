"""Drives the halograph binary and its clusters from the outside, as a user does."""

from .binary import BINARY, REPOSITORY, SHARED_DATA, run_halograph, start_halograph
from .cluster import TERMINAL_STATES, LocalCluster
from .endless_jobs import EndlessJob
from .graphs import Graph, make_community_graph, make_high_cut_graph, prepare_graph
from .http_client import HttpResponse, send_request
from .processes import find_processes_using, freeze_file_system, is_process_running, wait_until
from .run_directory import RunDirectory, train_graph

__all__ = [
    "BINARY",
    "REPOSITORY",
    "SHARED_DATA",
    "TERMINAL_STATES",
    "EndlessJob",
    "Graph",
    "HttpResponse",
    "LocalCluster",
    "RunDirectory",
    "find_processes_using",
    "freeze_file_system",
    "is_process_running",
    "make_community_graph",
    "make_high_cut_graph",
    "prepare_graph",
    "run_halograph",
    "send_request",
    "start_halograph",
    "train_graph",
    "wait_until",
]
