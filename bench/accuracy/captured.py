"""Trains captured models. PyTorch is needed only for a model that has not been exported yet."""

import json
import threading
from dataclasses import replace
from pathlib import Path

from bench.accuracy.runner import Job, Runner

WIDTH, LAYER_COUNT = 16, 3
# PyTorch's random generator is global.
EXPORT_LOCK = threading.Lock()


def export_module(parent: Path, layer_name: str, feature_count: int, output_count: int, seed: int) -> Path:
    """Returns the model's directory below `parent`."""
    directory = parent / f"{layer_name}-{feature_count}-{output_count}-{seed}"
    with EXPORT_LOCK:
        if not (directory / "program.json").exists():
            import halograph
            import torch
            from torch_geometric.data import Data

            from bench.models.user_models import build_model

            torch.manual_seed(seed)
            module = build_model(layer_name, feature_count, None, output_count, WIDTH, LAYER_COUNT)
            example = Data(torch.randn(100, feature_count), torch.randint(100, (2, 400)))
            halograph.export_model(module, example, directory)
    return directory


class CapturingRunner(Runner):
    """A job's setting `layer` names the layers of its module, and `seed` also selects the initial weights."""

    def __init__(self, build_directory: Path, output_directory: Path, graph_directory: Path | None) -> None:
        super().__init__(build_directory, output_directory, graph_directory, adds_test_split=True)
        self._model_directory = output_directory / "models"

    def make_flags(self, job: Job) -> list[object]:
        if "layer" not in job.settings:
            return super().make_flags(job)
        settings = dict(job.settings)
        dataset = json.loads((self.graphs[job.graph].dataset / "dataset.json").read_text())
        directory = export_module(
            self._model_directory,
            str(settings.pop("layer")),
            dataset["feature_count"],
            dataset["output_count"],
            int(settings["seed"]),
        )
        settings |= {"model": "program", "program": (directory / "program.json").read_text()}
        flags = super().make_flags(replace(job, settings=settings))
        return [*flags, "--initial-weights", directory / "initial.safetensors"]
