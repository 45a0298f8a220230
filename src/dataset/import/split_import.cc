#include "dataset/import/split_import.h"

#include <array>
#include <atomic>
#include <map>
#include <ranges>

#include "common/error.h"
#include "dataset/import/fields.h"
#include "dataset/npy.h"

namespace halograph {
namespace {

std::string_view get_split_name(Split split) {
  constexpr std::array<std::string_view, 4> kNames = {"none", "train", "valid", "test"};
  return kNames[static_cast<size_t>(split)];
}

Split parse_row_split(const Row& row, const std::map<size_t, Split>& split_columns) {
  Split result = Split::kNone;
  for (const auto& [column, mask_split] : split_columns) {
    const std::optional<Split> split = parse_split(row.fields[column], mask_split);
    if (!split) {
      row.throw_field_error(column, mask_split == Split::kNone
                                        ? "is not a split; expected train, valid, test or an empty field"
                                        : "is not a mask value; expected 0, 1, false or true");
    }
    if (split != Split::kNone && result != Split::kNone && result != split) {
      row.throw_field_error(column,
                            fmt::format("overlaps the {} split; select one column with --split-column",
                                        get_split_name(result)));
    }
    result = std::max(result, *split);
  }
  return result;
}

// Finds a column that has some, but not all, of the nodes that its table's columns give a split.
class SplitColumnComparison {
 public:
  explicit SplitColumnComparison(const NodeTable& table)
      : table_(table), outcomes_(table.table.get_column_count()) {}

  // `split` is the result of parse_row_split. Thread-safe.
  void add_row(const Row& row, Split split) {
    if (table_.split_columns.size() < 2 || split == Split::kNone) {
      return;
    }
    for (const auto& [column, mask_split] : table_.split_columns) {
      const bool has_node = parse_split(row.fields[column], mask_split) == split;
      if (std::atomic<bool>& has_occurred = outcomes_[column][static_cast<size_t>(split)][has_node ? 1 : 0];
          !has_occurred) {
        has_occurred = true;
      }
    }
  }

  void check_columns_agree() const {
    for (const auto& [column, mask_split] : table_.split_columns) {
      for (const Split split : {Split::kTrain, Split::kValidation, Split::kTest}) {
        if (const auto& outcome = outcomes_[column][static_cast<size_t>(split)]; outcome[0] && outcome[1]) {
          table_.table.refuse_table(
              ": column {} and another define different {} splits; select one with --split-column, or pass "
              "--ignore-columns",
              table_.table.describe_column(column), get_split_name(split));
        }
      }
    }
  }

 private:
  const NodeTable& table_;
  // By column and split: whether the column lacked any node of the split, and whether it had any.
  std::vector<std::array<std::array<std::atomic<bool>, 2>, 4>> outcomes_;
};

}  // namespace

std::optional<Split> parse_split(std::string_view text, Split mask_split) {
  if (mask_split != Split::kNone && !is_missing_value(text)) {
    const std::optional<double> value = parse_number_or_boolean(text);
    return value == 0 || value == 1 ? std::optional(value == 1 ? mask_split : Split::kNone) : std::nullopt;
  }
  static const std::map<std::string, Split> kSplits = {
      {"train", Split::kTrain},      {"training", Split::kTrain},        {"val", Split::kValidation},
      {"valid", Split::kValidation}, {"validation", Split::kValidation}, {"dev", Split::kValidation},
      {"test", Split::kTest},        {"testing", Split::kTest},          {"unlabeled", Split::kNone}};
  const auto entry = kSplits.find(is_missing_value(text) ? "unlabeled" : convert_to_lower_case(text));
  return entry == kSplits.end() ? std::nullopt : std::optional(entry->second);
}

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
  SplitColumnComparison comparison(table);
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
        splits.push_back(list_split.value_or(parse_row_split(row, table.split_columns)));
        comparison.add_row(row, splits.back());
      },
      [&](std::span<const NodeRow> rows, std::span<const Split> splits) {
        for (size_t index = 0; index < rows.size(); ++index) {
          if (splits[index] != Split::kNone) {
            assign_split(rows[index], splits[index]);
          }
        }
      },
      std::vector(columns.begin(), columns.end()));
  comparison.check_columns_agree();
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
