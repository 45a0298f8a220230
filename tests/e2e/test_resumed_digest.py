"""digest_comparable refers to the settings in the summary, even if no step has used them."""

from e2e_support import train_graph


def test_settings_that_change_after_the_last_step_make_the_digest_incomparable(small_dataset, tmp_path):
    run = train_graph(small_dataset, tmp_path / "run", 1, "--steps", 3, "--hidden", 8, "--checkpoint")
    same = train_graph(small_dataset, tmp_path / "same", 1, "--resume-from", run.path)
    changed = train_graph(
        small_dataset, tmp_path / "changed", 1, "--resume-from", run.path, "--learning-rate", 0.123
    )
    assert same.read_summary()["digest_comparable"]
    assert not changed.read_summary()["digest_comparable"]
