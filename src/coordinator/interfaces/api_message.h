// The HTTP API's requests and responses, independent of any socket.
#pragma once

#include <map>
#include <string>

#include "common/bytes.h"

namespace halograph {

struct ApiRequest {
  std::string method;
  std::string path;                          // percent-encoded, since a segment may have a slash
  std::map<std::string, std::string> query;  // percent-decoded
  std::string token;                         // of "Authorization: Bearer"
  std::string idempotency_key;
  Bytes body;
  std::string request_attempt;  // "ID/NUMBER", of the header Halograph-Attempt
};

struct ApiResponse {
  int status = 200;
  std::string content_type = "application/json";
  Bytes body;
};

}  // namespace halograph
