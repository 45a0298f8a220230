#include "checkpoint/replica_server.h"
#include "common/text.h"

namespace halograph {
namespace {

constexpr std::chrono::seconds kUploadTimeout{60};
// Of users' uploads, and separately of replicas.
constexpr ptrdiff_t kMaxUploadCount = 256;
constexpr uint64_t kMaxReadBytes = uint64_t{8} << 20;
// A piece up to this size is verified before its first byte is served, so that the reader turns to another
// replica at once. A larger one would delay other requests; its reader and the scrubber verify it.
constexpr uint64_t kMaxEagerVerificationBytes = uint64_t{256} << 20;
// A piece above this size is not verified whole for each request, since every worker of a job may send one.
constexpr uint64_t kMaxRepeatedVerificationBytes = uint64_t{1} << 20;
constexpr std::chrono::seconds kVerificationExpiry{10};

bool is_earlier_version(const proto::Piece& piece, const proto::Piece& successor) {
  return piece.name() == successor.name() &&
         std::pair(piece.generation(), piece.step()) < std::pair(successor.generation(), successor.step());
}

}  // namespace

ReplicaServer::ReplicaServer(Network& network, Runtime& runtime, ReplicaStore& store)
    : network_(network),
      runtime_(runtime),
      store_(store),
      inbox_(std::make_shared<ConnectionInbox>([this] { loop_.wake_loop(); })),
      loop_(runtime, "replica-server") {
  loop_.start_loop([this] { return serve_requests(); });
  network_.set_service_handler(Service::kReplica, inbox_);
}

ReplicaServer::~ReplicaServer() {
  network_.set_service_handler(Service::kReplica, nullptr);
  inbox_->close_inbox();
}

Instant ReplicaServer::serve_requests() {
  while (const std::optional<ConnectionEvent> event = inbox_->pop_event()) {
    if (!event->close_reason) {
      event->connection->send_message(answer_request(event->message).SerializeAsString());
    }
  }
  const Instant now = runtime_.get_time();
  std::erase_if(uploads_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  return uploads_.empty() ? kNoDeadline : now + kUploadTimeout;
}

proto::ReplicaResponse ReplicaServer::answer_request(const Bytes& message) {
  proto::ReplicaRequest request;
  proto::ReplicaResponse response;
  try {
    if (!request.ParseFromString(message) ||
        request.operation_case() == proto::ReplicaRequest::OPERATION_NOT_SET) {
      throw_error(ErrorCode::kInvalidArgument, "the replica request of {} bytes is malformed",
                  message.size());
    }
    if (request.has_write_data()) {
      write_chunk(request);
    } else {
      response.set_data(read_chunk(request));
    }
  } catch (const Error& error) {
    const bool is_missing = request.has_read_byte_count() && error.get_code() == ErrorCode::kNotFound;
    const bool is_invalid = request.has_write_data() && (error.get_code() == ErrorCode::kCorruption ||
                                                         error.get_code() == ErrorCode::kConflict);
    response.set_status(is_missing   ? proto::ReplicaResponse::NOT_FOUND
                        : is_invalid ? proto::ReplicaResponse::INVALID_WRITE
                                     : proto::ReplicaResponse::FAILED);
    response.set_error(abbreviate_text(error.what(), kMaxErrorBytes));
  } catch (const std::bad_alloc&) {
    response.set_status(proto::ReplicaResponse::FAILED);
    response.set_error("out of memory");
  }
  return response;
}

Bytes ReplicaServer::read_chunk(const proto::ReplicaRequest& request) {
  if (request.read_byte_count() > kMaxReadBytes) {
    throw_error(ErrorCode::kInvalidArgument, "read_byte_count={} exceeds the limit of {}",
                request.read_byte_count(), kMaxReadBytes);
  }
  if (request.offset() == 0 && request.read_byte_count() > 0) {
    verify_before_reading(request);
  }
  return store_.read_range(request.job_id(), request.piece(), request.offset(), request.read_byte_count());
}

void ReplicaServer::verify_before_reading(const proto::ReplicaRequest& request) {
  const std::filesystem::path path = get_piece_path(request.job_id(), request.piece());
  std::erase_if(verification_expiry_times_,
                [now = runtime_.get_time()](const auto& entry) { return entry.second <= now; });
  if (request.piece().byte_count() > kMaxEagerVerificationBytes ||
      verification_expiry_times_.contains(path)) {
    return;
  }
  store_.verify_checksum(request.job_id(), request.piece());
  if (request.piece().byte_count() > kMaxRepeatedVerificationBytes) {
    verification_expiry_times_[path] = runtime_.get_time() + kVerificationExpiry;
  }
}

bool ReplicaServer::has_intact_piece(const proto::ReplicaRequest& request) {
  if (!store_.has_piece(request.job_id(), request.piece())) {
    return false;
  }
  try {
    // A large piece is compared with each resent chunk, so no response waits for a read of the whole file.
    const bool is_large = request.piece().byte_count() > kMaxRepeatedVerificationBytes;
    const bool is_different =
        is_large && store_.read_range(request.job_id(), request.piece(), request.offset(),
                                      request.write_data().size()) != request.write_data();
    if (is_different || (!is_large && request.offset() == 0)) {
      store_.verify_checksum(request.job_id(), request.piece());
    }
    return !is_different;
  } catch (const Error&) {
    return false;
  }
}

void ReplicaServer::write_chunk(const proto::ReplicaRequest& request) {
  const std::filesystem::path path = get_piece_path(request.job_id(), request.piece());
  // The upload stays out of the table while it is written, so that an exception removes its file.
  auto entry = uploads_.extract(path);
  if (!entry && has_intact_piece(request)) {
    return;
  }
  std::unique_ptr<PieceWriter> writer = entry ? std::move(entry.mapped().writer) : nullptr;
  if (request.offset() == 0) {
    // The sender has abandoned any earlier checkpoint, whose partial file would take this one's space.
    std::erase_if(uploads_, [&](const auto& upload) {
      return upload.first.parent_path() == path.parent_path() &&
             is_earlier_version(upload.second.writer->get_piece(), request.piece());
    });
    const auto is_same_kind = [&](const auto& upload) {
      return upload.second.is_user_upload == request.is_user_upload();
    };
    if (std::ranges::count_if(uploads_, is_same_kind) >= kMaxUploadCount) {
      throw_error(ErrorCode::kResourceExhausted, "write {}: {} uploads are already open", path.native(),
                  kMaxUploadCount);
    }
    writer.reset();
    writer = store_.create_writer(request.job_id(), request.piece());
  }
  const uint64_t written_byte_count = writer ? writer->get_written_byte_count() : 0;
  if (request.offset() > written_byte_count ||
      writer->get_piece().byte_count() != request.piece().byte_count()) {
    throw_error(ErrorCode::kConflict,
                "write {}: offset={} does not continue the {} bytes received; start at 0", path.native(),
                request.offset(), written_byte_count);
  }
  const ByteView bytes = request.write_data();
  writer->append_bytes(bytes.substr(std::min<uint64_t>(bytes.size(), written_byte_count - request.offset())));
  if (writer->get_written_byte_count() == request.piece().byte_count()) {
    store_.commit_piece(request.job_id(), *writer);
  } else {
    uploads_.emplace(
        path, Upload{std::move(writer), runtime_.get_time() + kUploadTimeout, request.is_user_upload()});
  }
}

}  // namespace halograph
