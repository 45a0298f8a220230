"""A URL as an output path is refused, instead of becoming a local directory named after its scheme."""

from pathlib import Path

import halograph
import pytest

torch = pytest.importorskip("torch")
geometric = pytest.importorskip("torch_geometric")
pytest.importorskip("pyarrow")
pytest.importorskip("tensorboardX")

pytestmark = pytest.mark.usefixtures("python_package_environment")


def test_every_function_refuses_a_url_as_its_output(small_dataset):
    from halograph.torch_models import save_weights

    results = halograph.train_model(small_dataset, "run", workers=1, steps=1)
    data = geometric.data.Data(torch.rand(10, 2), torch.randint(10, (2, 20)), y=torch.arange(10) % 2)
    module = geometric.nn.SAGEConv(2, 2)
    writers = [
        results.write_parquet,
        results.write_tensorboard,
        lambda url: halograph.export_model(module, data, url),
        lambda url: save_weights(module, url),
        lambda url: halograph.prepare_pyg_data(data, url),
        lambda url: halograph.train_model(small_dataset, url, workers=1, steps=1),
        lambda url: halograph.predict_nodes("run", small_dataset, url),
    ]
    for write_output in writers:
        for url in ("s3://bucket/output", Path("gs://bucket/output")):
            with pytest.raises(halograph.HalographError, match="is the URL"):
                write_output(url)
    assert [path.name for path in Path().iterdir()] == ["run"]
