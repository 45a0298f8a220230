#include "dataset/import/split_columns.h"

#include <regex>
#include <set>

#include "dataset/import/columns.h"

namespace halograph {
namespace {

struct SplitColumnRule {
  // As in NodeTable::split_columns.
  Split split;
  std::string_view names;
  // These names count only if every sampled value fits.
  std::string_view names_given_values;
};

constexpr SplitColumnRule kSplitColumnRules[] = {
    {Split::kNone, "splits?|set|subset", ".*"},
    {Split::kTrain, "trainmask", "(is|in|split|mask)?train(ing)?(set|split|flag|node|idx)?"},
    {Split::kValidation, "val(id(ation)?)?mask",
     "(is|in|split|mask)?(val(id(ation)?)?|dev)(set|split|flag|node|idx)?"},
    {Split::kTest, "testmask", "(is|in|split|mask)?test(ing)?(set|split|flag|node|idx)?"}};

// Parses a split name if `mask_split` is Split::kNone, and otherwise a value of that split's mask.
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

// Results of parse_split.
using SplitValues = std::set<std::optional<Split>>;

SplitValues collect_sampled_values(const Table& table, size_t column) {
  SplitValues values;
  for (const std::vector<std::string>& row : table.get_layout().sample_rows) {
    values.insert(parse_split(row[column], Split::kNone));
  }
  return values;
}

size_t count_splits(const SplitValues& values) {
  return values.size() - values.count(std::nullopt) - values.count(Split::kNone);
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

// Matches traintestsplit, fold0_train and isTestSet, but not latest_setting.
bool has_split_name(const Table& table, size_t column) {
  if (!has_column_name(table, column, ".*(train|test|split).*")) {
    return false;
  }
  static const std::regex kCaseChange("([a-z])([A-Z])");
  static const std::regex kSplitWords(
      "(^|[^a-z])(is|in|node)?((train(ing)?|test)[^a-z0-9]*(mask|split|fold|set)"
      "|(mask|split|fold)[^a-z]*(train|test)(ing)?(set)?)(s|id|idx|index|flag)?($|[^a-z])",
      std::regex::icase);
  const std::string& name = table.get_layout().column_names[column];
  return std::regex_search(std::regex_replace(name, kCaseChange, "$1_$2"), kSplitWords) ||
         has_column_name(table, column,
                         R"(.*(train(ing)?|test)(mask|split).*|)"
                         R"((is|in)?train(ing)?\d+|(data(set)?|node)?split(id|idx|index|code|num)?\d*)");
}

}  // namespace

std::string_view get_split_name(Split split) {
  constexpr std::array<std::string_view, 4> kNames = {"none", "train", "valid", "test"};
  return kNames[static_cast<size_t>(split)];
}

std::optional<Split> recognize_split_column(const Table& table, size_t column, bool is_selected_feature) {
  std::optional<Split> split;
  for (const SplitColumnRule& rule : kSplitColumnRules) {
    if (has_column_name(table, column, rule.names) ||
        (has_column_name(table, column, rule.names_given_values) && !is_selected_feature &&
         std::ranges::all_of(table.get_layout().sample_rows,
                             [&](auto& row) { return parse_split(row[column], rule.split).has_value(); }))) {
      split = rule.split;
    }
  }
  return split;
}

void erase_false_splits(const Table& table, std::map<size_t, Split>& columns, std::string_view flag,
                        ImportContext& context) {
  // The Python package cannot represent a column by a sample of one row.
  if (table.get_layout().sample_rows.size() == 1 || table.get_role() == "splits" ||
      table.accepts_ambiguous_input()) {
    return;
  }
  bool has_partial_column = false;
  std::erase_if(columns, [&](const auto& entry) {
    const size_t column = entry.first;
    SplitValues values = collect_sampled_values(table, column);
    if (count_splits(values) != 1 || has_column_name(table, column, kSplitColumnRules[0].names) ||
        has_split_name(table, column)) {
      return false;
    }
    table.read_rows<SplitValues>(
        context,
        [&](const Row& row, SplitValues& batch) {
          batch.insert(parse_split(row.fields[column], Split::kNone));
        },
        [&](SplitValues& batch) { values.merge(batch); }, std::vector{column});
    has_partial_column |= count_splits(values) == 1 && values.contains(Split::kNone);
    return values.size() == 1;
  });
  if (has_partial_column && columns.size() == 1) {
    table.refuse_table(": column {} names only one split, so it may be none; pass {} with it or with none",
                       table.describe_column(columns.begin()->first), flag);
  }
}

bool may_hold_split(const Table& table, size_t column) {
  constexpr size_t kMaxDistinctCount = 5;
  return count_splits(collect_sampled_values(table, column)) > 1 ||
         (has_split_name(table, column) &&
          describe_values(table, column).distinct_count <= kMaxDistinctCount);
}

Split SplitColumns::parse_row(const Row& row) {
  const Split split = parse_row_split(row, columns_);
  if (columns_.size() < 2 || split == Split::kNone) {
    return split;
  }
  for (const auto& [column, mask_split] : columns_) {
    const bool has_row = parse_split(row.fields[column], mask_split) == split;
    if (std::atomic<bool>& has_occurred = outcomes_[column][static_cast<size_t>(split)][has_row ? 1 : 0];
        !has_occurred) {
      has_occurred = true;
    }
  }
  return split;
}

void SplitColumns::check_columns_agree() const {
  for (const auto& [column, mask_split] : columns_) {
    for (const Split split : {Split::kTrain, Split::kValidation, Split::kTest}) {
      if (const auto& outcome = outcomes_[column][static_cast<size_t>(split)]; outcome[0] && outcome[1]) {
        table_.refuse_table(
            ": column {} and another define different {} splits; select one with --split-column, or pass "
            "--ignore-columns",
            table_.describe_column(column), get_split_name(split));
      }
    }
  }
}

}  // namespace halograph
