#include "common/error.h"

#include <cerrno>
#include <system_error>

namespace halograph {

void throw_system_error(std::string_view operation, std::string_view subject) {
  const int error_number = errno;
  ErrorCode code = ErrorCode::kIo;
  if (error_number == ENOENT) {
    code = ErrorCode::kNotFound;
  } else if (error_number == ENOSPC || error_number == EDQUOT || error_number == ENOMEM) {
    code = ErrorCode::kResourceExhausted;
  }
  throw_error(code, "{} {}: {}", operation, subject, std::generic_category().message(error_number));
}

}  // namespace halograph
