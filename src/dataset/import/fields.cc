#include "dataset/import/fields.h"

#include <fmt/format.h>
#include <unicase.h>
#include <unistr.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <cstdlib>
#include <memory>

namespace halograph {

bool FieldSplitter::is_padding(char character) const {
  return character == ' ' || (character == '\t' && delimiter_ != '\t');
}

bool FieldSplitter::is_delimiter(char character) const {
  return character == delimiter_ || (character == '\t' && delimiter_ == kWhitespaceDelimiter);
}

bool FieldSplitter::read_quoted_field(std::string_view line, size_t& position) {
  const size_t begin = unquoted_text_.size();
  for (++position; position < line.size(); ++position) {
    if (line[position] == '"') {
      ++position;
      if (!line.substr(position).starts_with('"')) {
        fields_.push_back(trim_spaces(std::string_view(unquoted_text_).substr(begin)));
        return true;
      }
    }
    unquoted_text_.push_back(line[position]);
  }
  return false;
}

bool FieldSplitter::split_line(std::string_view line) {
  fields_.clear();
  unquoted_text_.clear();
  // The fields point into this buffer, so it must not be reallocated.
  if (unquoted_text_.capacity() < line.size()) {
    unquoted_text_.reserve(line.size());
  }
  for (size_t position = 0;; ++position) {
    while (position < line.size() && is_padding(line[position])) {
      ++position;
    }
    if (position == line.size() && delimiter_ == kWhitespaceDelimiter) {
      return true;
    }
    const bool is_quoted = position < line.size() && line[position] == '"';
    if (is_quoted && !read_quoted_field(line, position)) {
      return false;
    }
    const size_t begin = position;
    if (delimiter_ != kWhitespaceDelimiter) {
      position = std::min(line.find(delimiter_, position), line.size());
    }
    while (position < line.size() && !is_delimiter(line[position])) {
      ++position;
    }
    size_t end = position;
    while (end > begin && is_padding(line[end - 1])) {
      --end;
    }
    if (!is_quoted) {
      fields_.emplace_back(line.data() + begin, end - begin);
    } else if (end > begin) {
      return false;
    }
    if (position == line.size()) {
      return true;
    }
  }
}

std::string_view describe_malformed_quotes(std::string_view line) {
  return line.find(R"(\")") == std::string_view::npos
             ? "a quoted field does not end at a delimiter; double its inner quotes"
             : "a quoted field escapes a quote with a backslash; double its inner quotes instead, as Spark "
               "does with the option escape='\"'";
}

std::string_view trim_spaces(std::string_view text) {
  const size_t begin = text.find_first_not_of(" \t");
  return begin == std::string_view::npos ? "" : text.substr(begin, text.find_last_not_of(" \t") + 1 - begin);
}

std::optional<double> parse_number(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) {
    text.remove_prefix(1);
  }
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

std::optional<bool> parse_boolean(std::string_view text) {
  const std::string word = text.size() <= 5 ? convert_to_lower_case(text) : "";
  return word == "true" || word == "false" ? std::optional(word == "true") : std::nullopt;
}

std::optional<double> parse_number_or_boolean(std::string_view text) {
  if (const std::optional<double> number = parse_number(text)) {
    return number;
  }
  return parse_boolean(text);
}

bool parse_vector(std::string_view text, std::vector<float>& elements) {
  constexpr std::string_view kSeparators = ",;| \t\r\n";
  // Accountants write a negative number as (1.5), while a tuple of one element has a comma.
  if (text.starts_with('(') && text.find_first_of(kSeparators) == std::string_view::npos) {
    return false;
  }
  if (text.size() > 2 && text.find_first_of("[({") == 0 && text.find_last_of("])}") == text.size() - 1) {
    text = text.substr(1, text.size() - 2);
  }
  const size_t old_size = elements.size();
  for (size_t end = 0, begin = 0;
       (begin = text.find_first_not_of(kSeparators, end)) != std::string_view::npos;) {
    end = text.find_first_of(kSeparators, begin);
    const std::optional<double> number = parse_number_or_boolean(text.substr(begin, end - begin));
    if (!number) {
      return false;
    }
    elements.push_back(static_cast<float>(*number));
  }
  return elements.size() > old_size;
}

bool is_missing_value(std::string_view text) {
  constexpr std::array<std::string_view, 10> kSpellings = {"",    "na",   "n/a",  "#n/a", "<na>",
                                                           "nan", "null", "none", "?",    "\\n"};
  return text.size() <= 4 && std::ranges::find(kSpellings, convert_to_lower_case(text)) != kSpellings.end();
}

std::string convert_to_lower_case(std::string_view text) {
  std::string result(text);
  for (char& character : result) {
    character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
  }
  return result;
}

std::string fold_unicode_text(std::string_view text) {
  if (std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; })) {
    return convert_to_lower_case(text);
  }
  size_t byte_count = 0;
  const std::unique_ptr<uint8_t, void (*)(void*)> folded_text(
      u8_casefold(reinterpret_cast<const uint8_t*>(text.data()), text.size(), /*iso639_language=*/nullptr,
                  UNINORM_NFKC, /*resultbuf=*/nullptr, &byte_count),
      std::free);
  if (!folded_text) {
    throw std::bad_alloc();
  }
  return {reinterpret_cast<const char*>(folded_text.get()), byte_count};
}

std::string fold_spelling(std::string_view text) {
  std::string folded_text = fold_unicode_text(text);
  return folded_text.erase(folded_text.find_last_not_of(". ") + 1);
}

bool is_utf8_line(std::string_view text) {
  return u8_check(reinterpret_cast<const uint8_t*>(text.data()), text.size()) == nullptr &&
         text.find('\n') == std::string_view::npos && text.find('\r') == std::string_view::npos;
}

std::string quote_text(std::string_view text) {
  constexpr size_t kMaxQuotedBytes = 60;
  return fmt::format("{:?}{}", text.substr(0, kMaxQuotedBytes), text.size() > kMaxQuotedBytes ? "..." : "");
}

}  // namespace halograph
