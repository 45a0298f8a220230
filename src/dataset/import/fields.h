// The fields of one line of a delimited text file, and their values.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "dataset/feature_names.h"

namespace halograph {

// As a delimiter, it stands for any run of spaces and tabs.
constexpr char kWhitespaceDelimiter = ' ';

// Splits records as RFC 4180 does, except that spaces around a field are dropped.
class FieldSplitter {
 public:
  explicit FieldSplitter(char delimiter) : delimiter_(delimiter) {}

  // Returns false if a quote is not closed, or is followed by more text in its field.
  bool split_line(std::string_view line);

  // Valid until the next call of split_line, and while its `line` is.
  const std::vector<std::string_view>& get_fields() const { return fields_; }

 private:
  bool is_padding(char character) const;
  bool is_delimiter(char character) const;
  // Appends the field whose opening quote is at `position`, which advances past the closing quote.
  bool read_quoted_field(std::string_view line, size_t& position);

  char delimiter_;
  std::vector<std::string_view> fields_;
  std::string unquoted_text_;
};

// The cause and the remedy, for a `line` that split_line refuses.
std::string_view describe_malformed_quotes(std::string_view line);

// The field count without trailing empty fields.
size_t count_used_fields(const auto& fields) {
  return fields.rend() - std::find_if_not(fields.rbegin(), fields.rend(), std::ranges::empty);
}

std::string_view trim_spaces(std::string_view text);

// Parses a decimal number, "nan" or "inf", in any locale.
std::optional<double> parse_number(std::string_view text);

// Parses "true" or "false" in any letter case.
std::optional<bool> parse_boolean(std::string_view text);

// Parses a number, or a boolean as 0 or 1.
std::optional<double> parse_number_or_boolean(std::string_view text);

// Appends the elements of a vector such as "1, 2.5", "1;2.5" or "[1 2.5]". Returns false for other text.
bool parse_vector(std::string_view text, std::vector<float>& elements);

// Whether `text` is empty or a common spelling of a missing value, such as "NA", "nan" or "null".
bool is_missing_value(std::string_view text);

std::string convert_to_lower_case(std::string_view text);

// Unicode's compatibility caseless form: equal for texts that differ only in letter case, in composed and
// decomposed accents, or in variants such as full-width letters and no-break spaces.
std::string fold_unicode_text(std::string_view text);

// Removes the differences that typing and copying cause: those of fold_unicode_text, and a final period.
std::string fold_spelling(std::string_view text);

// Whether `text` is valid UTF-8 without a line break.
bool is_utf8_line(std::string_view text);

// `text` in quotes for a message, shortened, with control characters and invalid UTF-8 escaped.
std::string quote_text(std::string_view text);

}  // namespace halograph
