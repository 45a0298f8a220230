#include "dataset/input/node_sets.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <regex>

#include "dataset/format.h"
#include "dataset/input/text_lines.h"
#include "dataset/permutation.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

// Calls visit_value(row, value) for each element of an integer vector.
template <typename VisitValue>
void scan_integers(const NpyReader& reader, const VisitValue& visit_value) {
  constexpr uint64_t kValuesPerRead = 1 << 16;
  if (reader.get_column_count() != 1) {
    throw_error(ErrorCode::kInvalidArgument, "{} has shape {}, expected one column",
                reader.get_path().native(), format_npy_shape(reader.get_header().shape));
  }
  std::vector<int64_t> values;
  for (uint64_t row = 0; row < reader.get_row_count();) {
    values.resize(std::min(kValuesPerRead, reader.get_row_count() - row));
    reader.read_rows(row, std::span(values));
    for (const int64_t value : values) {
      visit_value(row++, value);
    }
  }
}

void check_row_count(const fs::path& path, uint64_t row_count, uint32_t node_count) {
  if (row_count != node_count) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} rows, expected one for each of the {} nodes",
                path.native(), row_count, node_count);
  }
}

// Empty if the split has no file.
fs::path find_split_file(const fs::path& directory, std::initializer_list<const char*> split_names) {
  fs::path found_path;
  for (const char* split_name : split_names) {
    for (const char* form : {"index", "idx", "mask"}) {
      const fs::path path = directory / fmt::format("{}_{}.npy", split_name, form);
      if (!fs::exists(path)) {
        continue;
      }
      if (!found_path.empty()) {
        throw_error(ErrorCode::kInvalidArgument, "{} and {} define the same split; remove one of them",
                    found_path.native(), path.native());
      }
      found_path = path;
    }
  }
  return found_path;
}

// `paths` is indexed by Split.
void read_split_file(const std::array<fs::path, 4>& paths, Split split, const LabelInput& labels,
                     LargeVector<Split>& splits) {
  const fs::path& path = paths[static_cast<size_t>(split)];
  const NpyReader reader(path);
  const bool is_mask =
      reader.get_header().type.kind == NpyKind::kBool || path.native().ends_with("_mask.npy");
  if (is_mask) {
    check_row_count(path, reader.get_row_count(), splits.size());
  }
  scan_integers(reader, [&](uint64_t row, int64_t value) {
    const uint64_t node = is_mask ? row : value;
    std::string cause;
    if (is_mask && value == 0) {
      return;
    }
    if (is_mask && value != 1) {
      cause = fmt::format("mask value {} is not 0 or 1", value);
    } else if (node >= splits.size()) {
      cause = fmt::format("node {} is not in the range from 0 to {}", value, splits.size() - 1);
    } else if (splits[node] == split) {
      cause = fmt::format("node {} is listed twice; a mask needs dtype bool or a name that ends in _mask.npy",
                          node);
    } else if (splits[node] != Split::kNone) {
      cause = fmt::format("the splits overlap: node {} is also in {}", node,
                          paths[static_cast<size_t>(splits[node])].filename().native());
    } else if (!labels.is_labeled(node)) {
      cause = fmt::format(
          "node {} has no label: {}", node,
          labels.has_labels() ? "labels.npy has NaN or a negative class" : "labels.npy is missing");
    } else {
      splits[node] = split;
      return;
    }
    throw_error(ErrorCode::kInvalidArgument, "{}: row {}: {}", path.native(), row, cause);
  });
}

// A drawn split would train on the user's test nodes.
void check_no_split_is_ignored(std::span<const std::string> names) {
  const std::regex split_name("(^|[^a-z])train(?!ed)", std::regex::icase);
  for (const std::string& name : names) {
    if (std::regex_search(name, split_name)) {
      throw_error(ErrorCode::kInvalidArgument,
                  "the input has no recognized split, but {:?} may be one; name arrays train_index or "
                  "train_mask (likewise valid and test), select text files with --train-ids or --splits, or "
                  "rename it to get a random split",
                  name);
    }
  }
}

void draw_splits(const LabelInput& labels, uint64_t seed, LargeVector<Split>& splits) {
  uint32_t labeled_count = 0;
  for (uint32_t node = 0; node < splits.size(); ++node) {
    labeled_count += labels.is_labeled(node) ? 1 : 0;
  }
  const RandomPermutation permutation(labeled_count, seed);
  const uint32_t test_count = labeled_count / 5;
  const uint32_t validation_count = std::max(test_count, labeled_count > 1 ? 1U : 0U);
  uint32_t labeled_index = 0;
  for (uint32_t node = 0; node < splits.size(); ++node) {
    if (labels.is_labeled(node)) {
      const uint32_t rank = permutation.map_index(labeled_index++);
      splits[node] = rank < test_count                      ? Split::kTest
                     : rank < test_count + validation_count ? Split::kValidation
                                                            : Split::kTrain;
    }
  }
}

}  // namespace

LargeVector<Split> read_splits(const fs::path& directory, uint32_t node_count, const LabelInput& labels,
                               uint64_t seed, std::span<const std::string> other_names,
                               std::vector<std::string>& notes) {
  const std::array<fs::path, 4> paths = {fs::path(), find_split_file(directory, {"train"}),
                                         find_split_file(directory, {"valid", "val", "validation"}),
                                         find_split_file(directory, {"test"})};
  LargeVector<Split> splits(node_count, Split::kNone);
  if (std::ranges::all_of(paths, &fs::path::empty)) {
    if (labels.has_labels()) {
      check_no_split_is_ignored(other_names);
    }
    draw_splits(labels, seed, splits);
    notes.push_back(
        labels.has_labels()
            ? fmt::format("The input has no split files, so the labeled nodes were split 60/20/20 "
                          "into train, validation and test with seed {}.",
                          seed)
            : "The input has no labels, so the dataset serves `plan` and `predict`, but not training.");
    return splits;
  }
  if (paths[static_cast<size_t>(Split::kTrain)].empty()) {
    throw_error(ErrorCode::kInvalidArgument, "{} has split files, but no train_index.npy or train_mask.npy",
                directory.native());
  }
  if (paths[static_cast<size_t>(Split::kValidation)].empty()) {
    notes.emplace_back(
        "The input has no valid_index.npy or valid_mask.npy, so there are no validation nodes.");
  }
  for (const Split split : {Split::kTrain, Split::kValidation, Split::kTest}) {
    if (!paths[static_cast<size_t>(split)].empty()) {
      read_split_file(paths, split, labels, splits);
    }
  }
  return splits;
}

LargeVector<uint32_t> read_assignment(const fs::path& path, uint32_t node_count) {
  LargeVector<uint32_t> parts(node_count);
  uint64_t row_count = 0;
  const auto add_part = [&](std::string_view unit, uint64_t position, int64_t part) {
    if (part < 0 || part >= kMaxRegionCount) {
      throw_error(ErrorCode::kInvalidArgument, "{}: {} {}: expected a part number from 0 to {}",
                  path.native(), unit, position, kMaxRegionCount - 1);
    }
    if (row_count < node_count) {
      parts[row_count] = part;
    }
    ++row_count;
  };
  if (path.extension() == ".npy") {
    scan_integers(NpyReader(path), [&](uint64_t row, int64_t part) { add_part("row", row, part); });
  } else {
    scan_text_lines(path, [&](uint64_t line_number, std::string_view line) {
      const size_t begin = line.find_first_not_of(" \t");
      if (begin == std::string_view::npos || line[begin] == '#') {
        return;
      }
      const char* const end = line.data() + line.find_last_not_of(" \t") + 1;
      int64_t part = -1;
      const bool is_integer = std::from_chars(line.data() + begin, end, part).ptr == end;
      add_part("line", line_number, is_integer ? part : -1);
    });
  }
  check_row_count(path, row_count, node_count);
  return parts;
}

}  // namespace halograph
