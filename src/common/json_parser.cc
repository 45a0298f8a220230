#include "common/json_parser.h"

#include <nlohmann/json.hpp>

#include "common/error.h"

namespace halograph {
namespace {

using nlohmann::json;

constexpr int kMaxDepth = 8;

// A callback of json::parse would do the same in quadratic time, for a list of objects.
class JsonValidator final : public json::json_sax_t {
 public:
  explicit JsonValidator(std::string_view subject) : subject_(subject) {}

  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(number_integer_t /*value*/) override { return true; }
  bool number_unsigned(number_unsigned_t /*value*/) override { return true; }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return true; }
  bool string(string_t& /*value*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return true; }
  bool key(string_t& /*value*/) override { return true; }
  bool start_object(size_t /*size*/) override { return change_depth(1); }
  bool end_object() override { return change_depth(-1); }
  bool start_array(size_t /*size*/) override { return change_depth(1); }
  bool end_array() override { return change_depth(-1); }

  bool parse_error(size_t /*offset*/, const std::string& /*token*/, const json::exception& error) override {
    throw_error(ErrorCode::kInvalidArgument, "{} is not valid JSON: {:?}", subject_,
                std::string_view(error.what()).substr(0, 300));
  }

 private:
  bool change_depth(int change) {
    depth_ += change;
    if (depth_ > kMaxDepth) {
      throw_error(ErrorCode::kInvalidArgument, "{} is nested deeper than {} levels", subject_, kMaxDepth);
    }
    return true;
  }

  std::string_view subject_;
  int depth_ = 0;
};

}  // namespace

json parse_json(std::string_view text, std::string_view subject) {
  JsonValidator validator(subject);
  json::sax_parse(text, &validator);
  return json::parse(text);
}

}  // namespace halograph
