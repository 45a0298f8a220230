"""Fails if two source files of one directory define the same name in their anonymous namespaces.

cmake/modules.cmake compiles such files together, where two functions of one name would overload each other.
"""

import re
import sys
from collections import defaultdict
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
ANONYMOUS_NAMESPACE = re.compile(r"^namespace \{$(.*?)^\}  // namespace$", re.MULTILINE | re.DOTALL)
# clang-format does not indent the members of a namespace.
DEFINED_NAME = re.compile(
    r"^(?:struct|class|enum class) (\w+)|^(?!template|using|namespace)[a-zA-Z][^=(\n]* (\w+)(?:[({]| =)",
    re.MULTILINE,
)


def list_grouped_sources() -> list[Path]:
    settings = (REPOSITORY / "cmake/modules.cmake").read_text()
    (ungrouped_modules,) = re.findall(r"^set\(ungrouped_modules (.*)\)$", settings, re.MULTILINE)
    modules = (path for path in (REPOSITORY / "src").iterdir() if path.name not in ungrouped_modules.split())
    sources = (source for module in (*modules, REPOSITORY / "tests") for source in module.rglob("*.cc"))
    return sorted(source for source in sources if "hwy/foreach_target" not in source.read_text())


def main() -> None:
    file_names = defaultdict(set)
    for source in list_grouped_sources():
        for body in ANONYMOUS_NAMESPACE.findall(source.read_text()):
            for type_name, value_name in DEFINED_NAME.findall(body):
                file_names[source.parent.relative_to(REPOSITORY), type_name or value_name].add(source.name)
    conflicts = [
        f"{directory}: error: {name} is defined in {' and '.join(sorted(names))}; rename one"
        for (directory, name), names in file_names.items()
        if len(names) > 1
    ]
    if conflicts:
        sys.exit("\n".join(conflicts))


if __name__ == "__main__":
    main()
