// Work beside the training threads.
#pragma once

namespace halograph {

// From now on, the calling thread runs the loops of every ThreadPool by itself, so it may share a pool with
// another thread. With `has_low_priority`, it and the threads that it starts get about a tenth of a busy
// core.
void make_background_thread(bool has_low_priority = true);

}  // namespace halograph
