"""Python client of Halograph: prepares datasets, runs jobs and reads their results.

The `halograph` binary does the work. It is HALOGRAPH_BINARY or, without that variable, the one on PATH.
"""

from .arrays import append_series, derive_dataset, prepare_arrays
from .capture import export_model
from .cluster import Cluster, Job, Sweep
from .dataset import Dataset, prepare_files
from .errors import (
    ApiError,
    ClusterUnavailableError,
    CommandError,
    HalographError,
    InputError,
    JobCancelledError,
    JobFailedError,
    UnsupportedModelError,
    UsageError,
    WaitTimeoutError,
)
from .parquet import prepare_dgl_chunks, prepare_parquet
from .progress import Progress
from .pyg_data import prepare_pyg_data
from .results import Results
from .training import predict_nodes, predict_pairs, predict_series, train_model

__version__ = "0.5.0"

__all__ = [
    "ApiError",
    "Cluster",
    "ClusterUnavailableError",
    "CommandError",
    "Dataset",
    "HalographError",
    "InputError",
    "Job",
    "JobCancelledError",
    "JobFailedError",
    "Progress",
    "Results",
    "Sweep",
    "UnsupportedModelError",
    "UsageError",
    "WaitTimeoutError",
    "append_series",
    "derive_dataset",
    "export_model",
    "predict_nodes",
    "predict_pairs",
    "predict_series",
    "prepare_arrays",
    "prepare_dgl_chunks",
    "prepare_files",
    "prepare_parquet",
    "prepare_pyg_data",
    "train_model",
]
