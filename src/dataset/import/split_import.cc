#include "dataset/import/split_import.h"

#include <array>
#include <ranges>

#include "common/error.h"
#include "dataset/import/fields.h"
#include "dataset/import/split_columns.h"
#include "dataset/npy.h"

namespace halograph {

SplitImporter::SplitImporter(const NodeSet& nodes, std::vector<bool> is_labeled, ImportContext& context)
    : nodes_(nodes),
      is_labeled_(std::move(is_labeled)),
      context_(context),
      splits_(nodes.dictionary.get_node_count()) {}

void SplitImporter::read_table(const NodeTable& table, std::optional<Split> list_split) {
  const std::filesystem::path previous_path = std::exchange(last_path_, table.table.get_path());
  std::array<uint64_t, 4> previous_counts{};
  for (const Split split : splits_) {
    ++previous_counts[static_cast<size_t>(split)];
  }
  std::array<uint64_t, 4> listed_counts{};
  std::vector<bool> is_listed(splits_.size());
  SplitColumns split_columns(table.table, table.split_columns);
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
    listed_counts[static_cast<size_t>(split)] += is_listed[row.node] ? 0 : 1;
    is_listed[row.node] = true;
  };
  const auto columns = std::views::keys(table.split_columns);
  read_node_rows<Split>(
      table, nodes_, /*allows_duplicates=*/true, context_,
      [&](const Row& row, std::vector<Split>& splits) {
        splits.push_back(list_split.value_or(split_columns.parse_row(row)));
      },
      [&](std::span<const NodeRow> rows, std::span<const Split> splits) {
        for (size_t index = 0; index < rows.size(); ++index) {
          if (splits[index] != Split::kNone) {
            assign_split(rows[index], splits[index]);
          }
        }
      },
      std::vector(columns.begin(), columns.end()));
  split_columns.check_columns_agree();
  // A union would train on nodes that one of the files holds out.
  for (const Split split : {Split::kTrain, Split::kValidation, Split::kTest}) {
    const uint64_t min_count =
        std::min(previous_counts[static_cast<size_t>(split)], listed_counts[static_cast<size_t>(split)]);
    if (min_count > 0 && std::cmp_less(min_count, std::ranges::count(splits_, split))) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{} and the tables before it, read last from {}, define different {} splits; pass "
          "--split-column none to use only lists of IDs, or --split-column with the column of --splits",
          last_path_.native(), previous_path.native(), get_split_name(split));
    }
  }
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
    const std::string index_name = fmt::format("{}_index.npy", get_split_name(split));
    const std::string array_name =
        context_.has_output(index_name) ? index_name : fmt::format("{}_mask.npy", get_split_name(split));
    if (context_.has_output(array_name)) {
      if (nodes.empty()) {
        continue;
      }
      throw_error(ErrorCode::kInvalidArgument,
                  "{} and the tables, read last from {}, both define the {} split; remove one, or pass "
                  "--split-column none",
                  (context_.output_directory / array_name).native(), last_path_.native(),
                  get_split_name(split));
    }
    if (nodes.empty() && split == Split::kTrain) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "the splits, read last from {}, have no train node; pass --split-column none for a random split",
          last_path_.native());
    }
    write_npy_file(context_.output_directory / index_name, nodes);
  }
}

}  // namespace halograph
