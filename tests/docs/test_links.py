"""The documentation's links and the pages that the source names resolve, and the journal is indexed."""

import re
from collections import Counter
from functools import cache
from pathlib import Path
from urllib.parse import unquote

REPOSITORY = Path(__file__).resolve().parents[2]
PAGE_PATTERNS = ["*.md", "docs/**/*.md", "journal/**/*.md"]
SOURCE_DIRECTORIES = [
    ".ci",
    "bench",
    "cmake",
    "examples",
    "proto",
    "python",
    "scripts",
    "src",
    "tests",
    "web",
]

CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ +(.*?) *$", re.MULTILINE)
INDEX_ROW_TARGET = re.compile(r"^\| \[[^]]+\]\(([^)]+)\) \|", re.MULTILINE)
LINK_TARGET = re.compile(r"\]\(([^)\s]+)\)")
NAMED_PAGE = re.compile(r"(?<![\w/-])(?:docs|journal)/[\w/.-]+\.(?:md|png)(?:#[\w-]+)?")


def find_anchors(text: str) -> set[str]:
    """Follows GitHub: lower case, no punctuation, hyphens for spaces, and a number on a repeated heading."""
    counts = Counter(
        re.sub(r"[^\w -]", "", LINK_TARGET.sub("", heading).lower()).replace(" ", "-")
        for heading in HEADING.findall(CODE_BLOCK.sub("", text))
    )
    return {*counts, *(f"{anchor}-{index}" for anchor, count in counts.items() for index in range(1, count))}


def find_relative_links(text: str) -> list[str]:
    targets = LINK_TARGET.findall(CODE_SPAN.sub("", CODE_BLOCK.sub("", text)))
    return [target for target in targets if not re.match(r"[a-z]+:", target)]


@cache
def read_anchors(page: Path) -> set[str]:
    return find_anchors(page.read_text())


def is_resolvable(target: str, page: Path) -> bool:
    """`target` is a link on `page`."""
    name, _, anchor = unquote(target).partition("#")
    path = (page.parent / name).resolve() if name else page
    if not path.exists() or not path.is_relative_to(REPOSITORY):
        return False
    return not anchor or (path.suffix == ".md" and anchor in read_anchors(path))


def test_anchors_and_links_are_parsed_as_on_github():
    text = "# The `plan`, [again](a.md)\n## RUN_DIR\n## RUN_DIR\n```sh\n# [b](b.md)\n```\n`c[0](d)` [e](https://e)"
    assert find_anchors(text) == {"the-plan-again", "run_dir", "run_dir-1"}
    assert find_relative_links(text) == ["a.md"]


def test_missing_files_and_anchors_do_not_resolve():
    readme = REPOSITORY / "README.md"
    assert is_resolvable("README.md#halograph", readme)
    assert not any(
        is_resolvable(target, readme) for target in ["missing.md", "#missing", "src#halograph", ".."]
    )


def test_relative_links_resolve():
    pages = sorted(page for pattern in PAGE_PATTERNS for page in REPOSITORY.glob(pattern))
    links = [(page, target) for page in pages for target in find_relative_links(page.read_text())]
    broken_links = [
        f"{page.relative_to(REPOSITORY)}: {target}"
        for page, target in links
        if not is_resolvable(target, page)
    ]
    assert links
    assert not broken_links, "\n".join(broken_links)


def test_journal_index_lists_every_entry():
    journal_directory = REPOSITORY / "journal"
    index_path = journal_directory / "README.md"
    entry_paths = {str(path.relative_to(journal_directory)) for path in journal_directory.rglob("*.md")}
    entry_paths.remove(index_path.name)
    indexed_paths = set(INDEX_ROW_TARGET.findall(index_path.read_text()))
    assert entry_paths
    assert entry_paths == indexed_paths, "each entry needs a table row in journal/README.md"


def test_pages_named_in_the_source_exist():
    references = [
        (path, target)
        for directory in SOURCE_DIRECTORIES
        for path in sorted((REPOSITORY / directory).rglob("*"))
        if path.is_file() and "__pycache__" not in path.parts
        for target in NAMED_PAGE.findall(path.read_text(errors="replace"))
    ]
    broken_references = [
        f"{path.relative_to(REPOSITORY)}: {target}"
        for path, target in references
        if not is_resolvable(target, REPOSITORY / "README.md")
    ]
    assert references
    assert not broken_references, "\n".join(broken_references)
