/* The pump as Python objects. `_pump.pyi` describes them. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "pump.h"

#include <stdlib.h>
#include <string.h>

typedef struct {
    PyObject ob_base;
    Pump pump;
} PumpObject;

typedef struct {
    PyObject ob_base;
    PumpObject *pump;
    PyObject *owner; /* of the socket and the TLS objects, or NULL once it is detached */
    Connection connection;
} ConnectionObject;

typedef struct {
    PyObject ob_base;
    PumpObject *pump;
    Buffer buffer;
} BodyObject;

typedef struct {
    Message message;
    Py_buffer body;
    char head[];
} Outgoing;

static PyTypeObject *pump_type, *connection_type, *body_type;

static void free_object(void *self) {
    PyTypeObject *type = Py_TYPE((PyObject *)self);
    PyObject_Free(self);
    Py_DECREF((PyObject *)type);
}

/* A body. */

static int body_view(BodyObject *self, Py_buffer *view, int flags) {
    return PyBuffer_FillInfo(view, (PyObject *)self, self->buffer.bytes, self->buffer.size, 0,
                             flags);
}

static void body_free(BodyObject *self) {
    pool_give(&self->pump->pump, self->buffer);
    Py_DECREF((PyObject *)self->pump);
    free_object(self);
}

/* The view takes the buffer over, unless this fails. */
static PyObject *view_of(PumpObject *pump, Buffer *buffer) {
    BodyObject *body = (BodyObject *)PyType_GenericAlloc(body_type, 0);
    if (!body) return NULL;
    body->pump = (PumpObject *)Py_NewRef((PyObject *)pump);
    body->buffer = *buffer;
    *buffer = (Buffer){0};
    PyObject *view = PyMemoryView_FromObject((PyObject *)body);
    Py_DECREF((PyObject *)body);
    return view;
}

static PyObject *views_of(PumpObject *pump, Message *message) {
    PyObject *views = PyList_New(0);
    for (; views && message && message->body.size; message = message->earlier) {
        PyObject *view = view_of(pump, &message->body);
        if (!view || PyList_Insert(views, 0, view)) Py_CLEAR(views);
        Py_XDECREF(view);
    }
    return views;
}

/* A connection. */

static PyObject *raise_ending(Ending ending) {
    static const char *const reasons[] = {
        [LOST] = "the connection was lost",
        [BAD_TLS] = "TLS failed",
        [BAD_FRAME] = "it has sent a malformed frame",
        [TOO_LONG] = "it has sent a message that is too long",
        [NO_MEMORY] = "this node has no memory for a message",
    };
    PyErr_SetString(ending == LOST ? PyExc_ConnectionResetError : PyExc_ConnectionAbortedError,
                    reasons[ending]);
    return NULL;
}

static bool is_attached(ConnectionObject *self) {
    return self->owner && !pump_is_inherited(&self->pump->pump);
}

static void release(Message *next) {
    while (next) {
        Outgoing *out = (Outgoing *)next;
        next = next->next;
        PyBuffer_Release(&out->body);
        free(out);
    }
}

static void release_sent(ConnectionObject *self) { release(pump_take_sent(&self->connection)); }

static PyObject *raise_unsendable(void) {
    PyErr_SetString(PyExc_ValueError, "no frames can carry this message");
    return NULL;
}

/* Puts one more part in front of the list. `body` may be NULL. */
static bool prepend(Message **parts, const char *head, size_t head_size, PyObject *body) {
    Outgoing *out = calloc(1, sizeof *out + head_size);
    if (!out) return PyErr_NoMemory();
    out->message = (Message){.next = *parts, .head = {out->head, head_size, 0}};
    *parts = &out->message;
    memcpy(out->head, head, head_size);
    if (!body) return true;
    if (PyObject_GetBuffer(body, &out->body, PyBUF_SIMPLE)) return false;
    if (!out->body.len || (uint64_t)out->body.len > UINT32_MAX) return raise_unsendable();
    out->message.body = (Buffer){out->body.buf, out->body.len, 0};
    return true;
}

static PyObject *connection_send(ConnectionObject *self, PyObject *args) {
    const char *head;
    Py_ssize_t head_size;
    PyObject *bodies;
    int is_ahead;
    if (!PyArg_ParseTuple(args, "y#O!p", &head, &head_size, &PyTuple_Type, &bodies, &is_ahead))
        return NULL;
    Py_ssize_t count = PyTuple_Size(bodies);
    if (!head_size || count > (is_ahead ? 0 : MOST_BODIES)) return raise_unsendable();
    Message *parts = NULL;
    bool is_ok = prepend(&parts, head, head_size, count ? PyTuple_GetItem(bodies, --count) : NULL);
    while (is_ok && count) is_ok = prepend(&parts, "", 0, PyTuple_GetItem(bodies, --count));
    Ending ending = is_attached(self) ? pump_room(&self->connection, 0, &(bool){0}) : LOST;
    if (!is_ok || ending) {
        release(parts);
        return is_ok ? raise_ending(ending) : NULL;
    }
    pump_send(&self->connection, parts, is_ahead);
    return Py_NewRef(Py_None);
}

static PyObject *connection_has_room(ConnectionObject *self, PyObject *is_ahead) {
    if (!is_attached(self)) return raise_ending(LOST);
    bool has_room;
    Ending ending = pump_room(&self->connection, is_ahead == Py_True, &has_room);
    release_sent(self);
    if (ending) return raise_ending(ending);
    return PyBool_FromLong(has_room);
}

static PyObject *connection_allow_bodies(ConnectionObject *self, PyObject *args) {
    Py_ssize_t body_bytes, window_bytes;
    if (!PyArg_ParseTuple(args, "nn", &body_bytes, &window_bytes)) return NULL;
    if (is_attached(self)) pump_allow_bodies(&self->connection, body_bytes, window_bytes);
    return Py_NewRef(Py_None);
}

static PyObject *connection_receive(ConnectionObject *self, PyObject *Py_UNUSED(none)) {
    Ending ending = LOST;
    Message *message = is_attached(self) ? pump_receive(&self->connection, &ending) : NULL;
    if (!message) return ending ? raise_ending(ending) : Py_NewRef(Py_None);
    PyObject *bodies = views_of(self->pump, message), *both = NULL;
    if (bodies)
        both = Py_BuildValue("y#N", message->head.bytes, (Py_ssize_t)message->head.size, bodies);
    pump_discard(&self->pump->pump, message);
    return both;
}

static PyObject *connection_pending_bytes(ConnectionObject *self, PyObject *Py_UNUSED(none)) {
    return PyLong_FromSize_t(self->connection.pending_bytes);
}

static PyObject *connection_moved_bytes(ConnectionObject *self, PyObject *Py_UNUSED(none)) {
    unsigned long long written = self->connection.written_bytes, read = self->connection.read_bytes;
    return Py_BuildValue("KK", written, read);
}

static PyObject *connection_while_paused(ConnectionObject *self, PyObject *work) {
    if (!is_attached(self)) return raise_ending(LOST);
    pump_pause(&self->connection);
    PyObject *result = PyObject_CallNoArgs(work);
    if (is_attached(self)) pump_resume(&self->connection);
    return result;
}

static void detach(ConnectionObject *self) {
    if (!is_attached(self)) return; /* A fork may have caught its TLS objects in mid-change. */
    PyObject *owner = self->owner;
    self->owner = NULL;
    pump_detach(&self->connection);
    release_sent(self);
    Py_DECREF(owner);
}

static PyObject *connection_detach(ConnectionObject *self, PyObject *Py_UNUSED(none)) {
    detach(self);
    return Py_NewRef(Py_None);
}

static void connection_free(ConnectionObject *self) {
    detach(self);
    Py_DECREF((PyObject *)self->pump);
    free_object(self);
}

static int to_pointer(PyObject *number, void *to) {
    void *pointer = PyLong_AsVoidPtr(number);
    memcpy(to, &pointer, sizeof pointer);
    return !PyErr_Occurred();
}

static PyObject *connection_new(PyTypeObject *type, PyObject *args, PyObject *Py_UNUSED(names)) {
    PyObject *pump, *owner;
    Connection it = {0};
    if (!PyArg_ParseTuple(args, "O!Oi(O&O&O&)n", pump_type, &pump, &owner, &it.fd, to_pointer,
                          &it.ssl, to_pointer, &it.incoming, to_pointer, &it.outgoing,
                          &it.most_head_bytes))
        return NULL;
    if (it.fd < 0 || pump_is_inherited(&((PumpObject *)pump)->pump)) return raise_ending(LOST);
    ConnectionObject *self = (ConnectionObject *)PyType_GenericAlloc(type, 0);
    if (!self) return NULL;
    self->pump = (PumpObject *)Py_NewRef(pump);
    it.pump = &self->pump->pump;
    self->connection = it;
    if (!pump_attach(&self->connection)) {
        PyErr_SetFromErrno(PyExc_OSError);
        Py_DECREF((PyObject *)self);
        return NULL;
    }
    self->owner = Py_NewRef(owner);
    return (PyObject *)self;
}

/* The pump. */

static PyObject *pump_new(PyTypeObject *type, PyObject *args, PyObject *Py_UNUSED(names)) {
    OpenSsl it;
    if (!PyArg_ParseTuple(args, "(O&O&O&O&O&O&O&O&)", to_pointer, &it.SSL_read, to_pointer,
                          &it.SSL_write, to_pointer, &it.SSL_do_handshake, to_pointer,
                          &it.SSL_get_error, to_pointer, &it.BIO_read, to_pointer, &it.BIO_write,
                          to_pointer, &it.BIO_get_mem_data, to_pointer, &it.ERR_clear_error))
        return NULL;
    PyObject *self = PyType_GenericAlloc(type, 0);
    if (self && !pump_open(&((PumpObject *)self)->pump, &it)) {
        PyErr_SetFromErrno(PyExc_OSError);
        Py_CLEAR(self);
    }
    return self;
}

static void pump_free(PumpObject *self) {
    pump_close(&self->pump);
    free_object(self);
}

static PyObject *run(PumpObject *self, PyObject *Py_UNUSED(none)) {
    char *scratch = malloc(BATCH_BYTES);
    if (!scratch) return PyErr_NoMemory();
    PyThreadState *state = PyEval_SaveThread();
    pump_run(&self->pump, scratch);
    free(scratch);
    PyEval_RestoreThread(state);
    return Py_NewRef(Py_None);
}

static PyObject *stop(PumpObject *self, PyObject *Py_UNUSED(none)) {
    pump_stop(&self->pump);
    return Py_NewRef(Py_None);
}

static PyObject *news_fd(PumpObject *self, PyObject *Py_UNUSED(none)) {
    return PyLong_FromLong(self->pump.news_fd);
}

static PyObject *next_news(PumpObject *self, PyObject *Py_UNUSED(none)) {
    return PyLong_FromLong(pump_is_inherited(&self->pump) ? -1 : pump_next_news(&self->pump));
}

static PyObject *empty_pool(PumpObject *self, PyObject *Py_UNUSED(none)) {
    if (!pump_is_inherited(&self->pump)) pool_empty(&self->pump);
    return Py_NewRef(Py_None);
}

static PyObject *are_signed(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const char *functions, *key, *rows;
    Py_ssize_t functions_bytes, key_bytes, size;
    Verifier openssl;
    if (!PyArg_ParseTuple(arguments, "y#y#y#", &functions, &functions_bytes, &key, &key_bytes,
                          &rows, &size))
        return NULL;
    if (functions_bytes != sizeof openssl || key_bytes != KEY_BYTES || size % SIGNED_BYTES)
        return PyErr_Format(PyExc_ValueError, "an argument has the wrong length");
    memcpy(&openssl, functions, sizeof openssl);
    PyThreadState *state = PyEval_SaveThread();
    bool are_good = signatures_are_good(&openssl, key, rows, size / SIGNED_BYTES);
    PyEval_RestoreThread(state);
    return PyBool_FromLong(are_good);
}

static PyMethodDef functions[] = {{"are_signed", are_signed, METH_VARARGS, NULL}, {0}};
static PyMethodDef pump_methods[] = {
    {"run", (PyCFunction)run, METH_NOARGS, NULL},
    {"stop", (PyCFunction)stop, METH_NOARGS, NULL},
    {"news_fd", (PyCFunction)news_fd, METH_NOARGS, NULL},
    {"next_news", (PyCFunction)next_news, METH_NOARGS, NULL},
    {"empty_pool", (PyCFunction)empty_pool, METH_NOARGS, NULL},
    {0},
};
static PyMethodDef connection_methods[] = {
    {"send", (PyCFunction)connection_send, METH_VARARGS, NULL},
    {"has_room", (PyCFunction)connection_has_room, METH_O, NULL},
    {"allow_bodies", (PyCFunction)connection_allow_bodies, METH_VARARGS, NULL},
    {"receive", (PyCFunction)connection_receive, METH_NOARGS, NULL},
    {"pending_bytes", (PyCFunction)connection_pending_bytes, METH_NOARGS, NULL},
    {"moved_bytes", (PyCFunction)connection_moved_bytes, METH_NOARGS, NULL},
    {"while_paused", (PyCFunction)connection_while_paused, METH_O, NULL},
    {"detach", (PyCFunction)connection_detach, METH_NOARGS, NULL},
    {0},
};
static PyType_Slot pump_slots[] = {
    {Py_tp_new, pump_new}, {Py_tp_dealloc, pump_free}, {Py_tp_methods, pump_methods}, {0}};
static PyType_Slot connection_slots[] = {{Py_tp_new, connection_new},
                                         {Py_tp_dealloc, connection_free},
                                         {Py_tp_methods, connection_methods},
                                         {0}};
static PyType_Slot body_slots[] = {{Py_bf_getbuffer, body_view}, {Py_tp_dealloc, body_free}, {0}};

static bool add_type(PyObject *module, PyTypeObject **type, PyType_Spec spec) {
    *type = (PyTypeObject *)PyType_FromSpec(&spec);
    return *type && PyModule_AddType(module, *type) == 0;
}

PyMODINIT_FUNC PyInit__pump(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_pump", .m_size = -1,
                                     .m_methods = functions};
    PyType_Spec pump = {"_pump.Pump", sizeof(PumpObject), 0, 0, pump_slots};
    PyType_Spec connection = {"_pump.Connection", sizeof(ConnectionObject), 0, 0, connection_slots};
    PyType_Spec body = {"_pump.Body", sizeof(BodyObject), 0, Py_TPFLAGS_DISALLOW_INSTANTIATION,
                        body_slots};
    PyObject *module = PyModule_Create(&definition);
    if (module && !(add_type(module, &pump_type, pump) &&
                    add_type(module, &connection_type, connection) &&
                    add_type(module, &body_type, body)))
        Py_CLEAR(module);
    return module;
}
