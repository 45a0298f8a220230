#include "dataset/import/split_import.h"

#include <array>
#include <map>

#include "common/error.h"
#include "dataset/import/fields.h"
#include "dataset/npy.h"

namespace halograph {
namespace {

std::string_view get_split_name(Split split) {
  constexpr std::array<std::string_view, 4> kNames = {"none", "train", "valid", "test"};
  return kNames[static_cast<size_t>(split)];
}

Split parse_split_masks(const Row& row, std::span<const std::pair<size_t, Split>> mask_columns) {
  Split result = Split::kNone;
  for (const auto& [column, split] : mask_columns) {
    const std::optional<bool> value = parse_mask_value(row.fields[column]);
    if (!value) {
      row.throw_field_error(column, "is not a mask value; expected 0, 1, false or true");
    }
    if (*value && result != Split::kNone && result != split) {
      row.throw_field_error(column, fmt::format("overlaps the {} split", get_split_name(result)));
    }
    result = *value ? split : result;
  }
  return result;
}

}  // namespace

std::optional<Split> parse_split_name(std::string_view text) {
  static const std::map<std::string, Split> kSplits = {
      {"train", Split::kTrain},      {"training", Split::kTrain},        {"val", Split::kValidation},
      {"valid", Split::kValidation}, {"validation", Split::kValidation}, {"dev", Split::kValidation},
      {"test", Split::kTest},        {"testing", Split::kTest},          {"unlabeled", Split::kNone}};
  const auto entry = kSplits.find(is_missing_value(text) ? "unlabeled" : convert_to_lower_case(text));
  return entry == kSplits.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<bool> parse_mask_value(std::string_view text) {
  const std::optional<double> value = text.empty() ? 0 : parse_number_or_boolean(text);
  return value == 0 || value == 1 ? std::optional(value == 1) : std::nullopt;
}

SplitImporter::SplitImporter(const NodeSet& nodes, std::vector<bool> is_labeled, ImportContext& context)
    : nodes_(nodes),
      is_labeled_(std::move(is_labeled)),
      context_(context),
      splits_(nodes.dictionary.get_node_count()) {}

template <typename Parse>
void SplitImporter::read_splits(const NodeTable& table, const Parse& parse_split) {
  last_path_ = table.table.get_path();
  const auto assign_split = [&](const NodeRow& row, Split split) {
    const bool is_overlap = splits_[row.node] != Split::kNone && splits_[row.node] != split;
    if (is_overlap || (!is_labeled_.empty() && !is_labeled_[row.node])) {
      table.table.throw_line_error(
          row.line_number,
          fmt::format("node ID {} is in the {} split but {}",
                      quote_text(nodes_.dictionary.format_id(row.node)), get_split_name(split),
                      is_overlap ? fmt::format("also in the {} split; splits must not overlap",
                                               get_split_name(splits_[row.node]))
                                 : "has no label"));
    }
    splits_[row.node] = split;
  };
  read_node_rows<Split>(
      table, nodes_, /*allows_duplicates=*/true, context_,
      [&](const Row& row, std::vector<Split>& splits) { splits.push_back(parse_split(row)); },
      [&](std::span<const NodeRow> rows, std::span<const Split> splits) {
        for (size_t index = 0; index < rows.size(); ++index) {
          if (splits[index] != Split::kNone) {
            assign_split(rows[index], splits[index]);
          }
        }
      });
}

void SplitImporter::read_split_columns(const NodeTable& table) {
  if (table.split_column) {
    read_splits(table, [&](const Row& row) {
      const std::optional<Split> split = parse_split_name(row.fields[*table.split_column]);
      if (!split) {
        row.throw_field_error(*table.split_column,
                              "is not a split; expected train, valid, test or an empty field");
      }
      return *split;
    });
  }
  if (!table.mask_columns.empty()) {
    read_splits(table, [&](const Row& row) { return parse_split_masks(row, table.mask_columns); });
  }
}

void SplitImporter::read_id_list(const NodeTable& list, Split split) {
  read_splits(list, [&](const Row& /*row*/) { return split; });
}

void SplitImporter::write_index_files() const {
  if (last_path_.empty()) {
    return;
  }
  for (const Split split : {Split::kTrain, Split::kValidation, Split::kTest}) {
    std::vector<InputNodeId> nodes;
    for (size_t node = 0; node < splits_.size(); ++node) {
      if (splits_[node] == split) {
        nodes.push_back(node);
      }
    }
    if (nodes.empty() && split == Split::kTrain) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "the splits, read last from {}, have no train node; pass --split-column none for a random split",
          last_path_.native());
    }
    write_npy_file(context_.output_directory / fmt::format("{}_index.npy", get_split_name(split)), nodes);
  }
}

}  // namespace halograph
