// GoogleMock matchers for halograph::Error.
#pragma once

#include <gmock/gmock.h>

#include <string>

#include "common/error.h"

namespace halograph {

// Matches a callable that throws an Error with `code` whose message contains `text`.
inline auto throws_error(ErrorCode code, const std::string& text) {
  return testing::Throws<Error>(testing::AllOf(testing::Property(&Error::get_code, code),
                                               testing::Property(&Error::what, testing::HasSubstr(text))));
}

}  // namespace halograph
