// Selects the columns of --categorical-columns, and finds their categories.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "dataset/import/table.h"
#include "dataset/vocabulary.h"

namespace halograph {

// Restricts a selector to the edge table.
constexpr std::string_view kEdgeSelectorPrefix = "edges:";

// By the column's index in its table.
using ColumnVocabularies = std::map<size_t, Vocabulary>;

// The columns that the flag selects, and those that have a vocabulary in context.known_vocabularies. Only
// the latter have categories yet.
ColumnVocabularies select_categorical_columns(const Table& table, const TableOptions& options,
                                              const ImportContext& context);

// Appends the categorical columns that `feature_columns` lacks.
void append_categorical_columns(const ColumnVocabularies& vocabularies, std::vector<size_t>& feature_columns);

// Removes those of `selectors` that select one of the columns of `vocabularies`.
void remove_matched_selectors(const Table& table, const ColumnVocabularies& vocabularies,
                              std::vector<std::string>& selectors);

// Throws kInvalidArgument if there are `selectors` other than none.
void refuse_unmatched_selectors(std::span<const std::string> selectors);

// Reads the table to complete `vocabularies`, records those of `feature_columns` in context.findings, and
// warns of values outside a known vocabulary. Throws kInvalidArgument for no or too many categories, and
// for values that may be other spellings or codes of its categories.
void read_vocabularies(const Table& table, std::span<const size_t> feature_columns,
                       ColumnVocabularies& vocabularies, ImportContext& context);

// Absent for a missing value and for one outside the vocabulary.
std::optional<size_t> find_category(const Vocabulary& vocabulary, std::string_view field);

}  // namespace halograph
